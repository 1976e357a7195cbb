"""No option is ignored, and an error names the options of the command that was run."""

import pytest

from testing.cli import call_lattice

CONNECTION = ("--api-url", "https://127.0.0.1:1", "--api-key", "key")
CREATE_TASK = ("buyer", "create-task", "--train", "a.csv", "--validation", "b.csv")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ((*CREATE_TASK, "--train", "c.csv"), "--train takes one value"),
        ((*CREATE_TASK, "--hidden-units", 128), "--hidden-units needs --model mlp"),
        ((*CREATE_TASK, "--id-only", "--json"), "only one of --id-only and --json"),
        (("buyer", "pay", "quote", "--json", "--id-only"), "only one of --id-only and --json"),
        (("operator", "settings", "--pause-settlement", "--resume-settlement"), "takes one value"),
    ],
)
def test_option_without_an_effect_is_refused(arguments, expected_message):
    result = call_lattice(*arguments)

    assert result.returncode != 0
    assert expected_message in result.stderr


@pytest.mark.parametrize(
    ("content", "options", "expected_message"),
    [
        ("f0,f1,finding\n1,2,a\n", (), "or set --label-column"),
        ("f0,f1,label\n1,2,a\n", ("--label-column", "dx"), "'dx': correct --label-column"),
        ("f0,f1,label\n1,2,a\n", ("--exclude-column", "age"), "'age': correct --exclude-column"),
        ("f0,age,label\n1,2,a\n1,,b\n", (), "column 'age', or name it in --exclude-column"),
        ("f0,f1,label\n1,2,a\n1,3,unknown\n", (), "list every class in --class"),
    ],
)
def test_file_error_names_an_option_of_the_command(tmp_path, content, options, expected_message):
    (path := tmp_path / "table.csv").write_text(content)

    # Each file is refused before any connection is made.
    for command in (
        ("operator", *CONNECTION, "publish-schema", "--encoder", "vit"),
        ("market", "partition", "--output", tmp_path / "market"),
    ):
        assert expected_message in call_lattice(*command, path, *options).stderr
