# B132: the dashboard kept quiet about a link, and lost the keyboard's focus

**Found by** an independent review of 0.6.0's dashboard in a browser (a model).

| how it showed | cause | fix |
| --- | --- | --- |
| A tenant who opened a link with another's `?tenant=` got its own list. | The filter was dropped without a word. | The page says so. |
| "This node is not answering" named no node. | The name came only with a status. | The page keeps the last name, or gives the address. |
| The focus stayed in the list when a job was opened. | The page only scrolled. | The timeline takes the focus. |
| The focus was lost on the last page. | Its button was disabled. | The other button takes it. |

**Test.** `tests/api/test_dashboard_by_phone_and_keyboard.py`.
