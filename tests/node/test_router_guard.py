from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.node.running.router_guard import RouterGuard
from keelhaul.routing.interface import Attempt, Refusal, Task


class Brittle:
    def __init__(self, seed):
        pass

    def admit(self, now, task):
        return None

    def failed(self, now, attempt):
        raise ZeroDivisionError


def test_a_router_that_raises_names_the_job_and_refuses_work_until_replaced():
    culprits = []
    guard = RouterGuard(Brittle, culprits.append)
    task = Task("job", JobRequest("x", (StepRequest(),)), 0.0)
    guard.failed(0.0, Attempt(task, "m", "http://s", 1))
    assert culprits == [task]
    assert isinstance(guard.admit(0.0, task), Refusal)
    guard.replace()
    assert guard.admit(0.0, task) is None
