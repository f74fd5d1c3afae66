"""Jobs that show little, though their requests are large, on a real node."""

from support.machines import machines_in


def test_a_page_of_the_feed_is_bounded_by_what_is_unpacked_for_it(tmp_path):
    body = {"input": "x" * 7_000_000, "steps": [{"output": "ok"}]}
    with machines_in(tmp_path, 1) as machines:
        ids = [machines.call("n1", "/v1/jobs", body)[1]["id"] for _ in range(7)]
        assert machines.call("n1", f"/v1/jobs/{ids[-1]}?wait=10")[1]["status"] == "completed"
        first = machines.call("n1", "/v1/ended")[1]
        rest = machines.call("n1", f"/v1/ended?cursor={first['cursor']}")[1]
    assert (first["more"], rest["more"]) == (True, False)
    assert [job["id"] for job in first["jobs"] + rest["jobs"]] == ids
