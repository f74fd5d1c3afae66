"""Changes on disk are noticed once they have ended."""

from keelhaul.config.watching import FileWatch

FILE = """
[[nodes]]
name = "a"
api = "127.0.0.1:7400"
peer = "127.0.0.1:7500"

[[models]]
name = "small"
servers = ["http://127.0.0.1:9000/v1"]
api_key = "file:key"
"""


def watched(folder):
    (folder / "key").write_text("first")
    (folder / "keelhaul.toml").write_text(FILE)
    return FileWatch(folder / "keelhaul.toml")


def looks(watch):
    return [watch.look() for _ in range(3)]


def test_a_file_that_is_still_being_written_is_left_alone(tmp_path):
    watch = watched(tmp_path)
    assert not any(looks(watch))
    for slots in 1, 10, 100:
        (tmp_path / "keelhaul.toml").write_text(f"{FILE}slots = {slots}")
        assert not watch.look() and watch.is_changing
    assert looks(watch) == [True, False, False] and watch.config.models[0].slots == 100


def test_a_secret_that_is_lost_and_comes_back(tmp_path):
    watch = watched(tmp_path)
    (tmp_path / "key").unlink()
    assert looks(watch) == [False, True, False] and watch.config is None
    (tmp_path / "key").write_text("second")
    assert looks(watch) == [False, True, False] and watch.config.models[0].api_key == "second"


def test_a_mounted_folder_whose_link_is_turned(tmp_path):
    for name in "old", "new":
        (tmp_path / name).mkdir()
        (tmp_path / name / "keelhaul.toml").write_text(FILE.replace("small", name))
    (tmp_path / "key").write_text("first")
    (tmp_path / "..data").symlink_to("old")
    (tmp_path / "keelhaul.toml").symlink_to("..data/keelhaul.toml")
    watch = FileWatch(tmp_path / "keelhaul.toml")
    (tmp_path / "..next").symlink_to("new")
    (tmp_path / "..next").replace(tmp_path / "..data")
    assert looks(watch) == [False, True, False] and watch.config.models[0].name == "new"
