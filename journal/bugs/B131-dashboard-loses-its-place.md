# B131: the dashboard lost its reader's place, and did not fit a phone

**Found by** an independent review of 0.6.0's dashboard in a browser (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| Another period of the report sent the list to its first page. | Every control cleared the cursor. | Only the list's own filters do. |
| Tapping the job that was already chosen did nothing. | The page scrolled only when the address changed. | The tap, or the same id in the form, scrolls too. |
| At 320 px the times on the axis ran together. | Fixed side columns left it 56 px. | The columns shrink, and a phone shows two times. |
| One long name pushed the report's figures out of sight. | A name without spaces could not wrap. | It can. |

**Test.** `tests/api/test_dashboard_by_phone_and_keyboard.py`.
