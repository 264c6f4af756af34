"""F15: the names of objectives and of the model have the limit of other names, which bounds their memory."""

import pytest

from support.readers import REFUSED, solve_model

LP_TEXT = "Minimize multi-objectives\n {}: Priority=1\n x\n last:\n x\nSubject To\n c: x = 1\nEnd\n"
MPS_TEXT = "NAME {}\nROWS\n N cost\n E c\nCOLUMNS\n x cost 1 c 1\nRHS\n rhs c 1\nENDATA\n"


@pytest.mark.parametrize("text", [LP_TEXT, MPS_TEXT], ids=["objective", "model"])
def test_name_length_is_limited(directory, text):
    path = directory / "model"
    path.write_text(text.format("o" * 4096))
    assert solve_model(directory, path)[0] == 1
    path.write_text(text.format("o" * 4097))
    outcome, message = solve_model(directory, path)
    assert outcome == REFUSED and "exceeds the limit of 4096" in message
