"""The row numbers of an R or pandas CSV file are read as names if the columns have numeric names."""

from support.base import describe_result
from support.commands import try_shunter

MODEL = """\
NAME duties
ROWS
 N cost
 G cover
COLUMNS
 1 cost 1 cover 1
 2 cost 10 cover 1
 3 cost 100 cover 1
 4 cost 1000 cover 1
RHS
 RHS cover 0
ENDATA
"""


def test_csv_row_numbers_read_as_names(directory, is_control):
    model_path, fix_path = directory / "model.mps", directory / "published.csv"
    model_path.write_text(MODEL)
    # The layout of R's write.csv(data.frame(duty = c("3", "4"), value = 1)).
    label = "name" if is_control else "duty"
    fix_path.write_text(f'"","{label}","value"\n"1","3",1\n"2","4",1\n')
    job = try_shunter("solve", model_path, "--fix", fix_path, "--threads", 1)
    actual = job.get("error") or job["objective"]
    assert actual in ("bad_file", 1100), describe_result("1100 or bad_file", actual)
