"""Padding past a million nonzeros, from which a job has a greedy pass and a limited presolve."""

from dataclasses import replace

from gmpy2 import mpq

from differential.trials import Trial
from oracle.model import INFINITY, Column, Model, Row

ROW_COUNT, COLUMN_COUNT = 1002, 1000


def add_large_padding(trial: Trial) -> Trial:
    """Adds rows that the origin satisfies, so that they do not stop the greedy pass."""
    terms = {f"p{index}": mpq(1) for index in range(COLUMN_COUNT)}
    rows = {f"pad{index}": Row(-INFINITY, mpq(5000), terms) for index in range(ROW_COUNT)}
    return replace(trial, padding=Model(dict.fromkeys(terms, Column()), rows))
