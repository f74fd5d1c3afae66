"""From Python 3.14, annotations are evaluated late, when a class's members hide outer names."""

import ast
from pathlib import Path

import keelhaul


def hidden_names(source):
    for body in (node.body for node in ast.walk(ast.parse(source)) if type(node) is ast.ClassDef):
        fields = [node for node in body if isinstance(node, ast.AnnAssign)]
        methods = [n for n in body if isinstance(n, ast.FunctionDef | ast.AsyncFunctionDef)]
        members = {field.target.id for field in fields} | {method.name for method in methods}
        annotations = [field.annotation for field in fields] + [m.returns for m in methods]
        for method in methods:
            annotations += [n.annotation for n in ast.walk(method.args) if type(n) is ast.arg]
        for annotation in filter(None, annotations):
            yield from members & {n.id for n in ast.walk(annotation) if type(n) is ast.Name}


def test_the_check_sees_a_field_that_hides_a_module():
    assert list(hidden_names("class Shared:\n    scores: dict[str, scores.News]")) == ["scores"]


def test_no_annotation_names_a_member_of_its_own_class():
    files = Path(keelhaul.__file__).parent.rglob("*.py")
    assert [(file.name, name) for file in files for name in hidden_names(file.read_text())] == []
