"""Seeded weekly crew-and-locomotive models, each feasible through a planted witness."""

from collections.abc import Callable
from random import Random

from . import held_out_a, held_out_b, hiring, outsourcing
from .model import Model

MIN_VARIABLE_COUNT = 2000
SHAPES: dict[str, Callable[[Random, int], Model]] = {
    "outsourcing": outsourcing.build_model,
    "hiring": hiring.build_model,
    "held_out_a": held_out_a.build_model,
    "held_out_b": held_out_b.build_model,
}
