"""Seeded weekly crew-and-locomotive models, each feasible through a planted witness."""

from collections.abc import Callable
from random import Random

from . import (
    composition,
    districts,
    held_out_c,
    held_out_d,
    held_out_e,
    held_out_f,
    hiring,
    mileage,
    outsourcing,
    refueling,
    retiming,
)
from .model import Model

MIN_VARIABLE_COUNT = 2000
SHAPES: dict[str, Callable[[Random, int], Model]] = {
    "outsourcing": outsourcing.build_model,
    "hiring": hiring.build_model,
    "districts": districts.build_model,
    "refueling": refueling.build_model,
    "composition": composition.build_model,
    "mileage": mileage.build_model,
    "retiming": retiming.build_model,
    "held_out_c": held_out_c.build_model,
    "held_out_d": held_out_d.build_model,
    "held_out_e": held_out_e.build_model,
    "held_out_f": held_out_f.build_model,
}
