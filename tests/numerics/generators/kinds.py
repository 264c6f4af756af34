"""Maps a seed to a model of one of the kinds."""

from collections.abc import Callable

from generators import (
    accounting,
    large_values,
    networks,
    planning,
    planted,
    rounded,
    structures,
    timetables,
)
from generators.builder import Builder
from oracle.model import Model
from oracle.mps import parse_mps


def build_rounded(builder: Builder) -> None:
    model = rounded.generate_model(builder.random.getrandbits(32), is_intended=False)
    builder.model = parse_mps(rounded.format_mps(model))


# A kind with several families has several entries.
BUILD_FUNCTIONS: list[Callable[[Builder], None]] = [
    *[build_rounded] * 5,
    *[planted.build_edge] * 3,
    planted.build_integer_edge,
    planted.build_mixed_magnitudes,
    planted.build_rays,
    planted.build_large_integers,
    planted.build_logic,
    planted.build_rounded_lp,
    planning.build_transport,
    planning.build_blend,
    planning.build_facility,
    planning.build_markov,
    planning.build_regression,
    planning.build_lot_sizing,
    planning.build_power_flow,
    planning.build_big_m_schedule,
    planning.build_share_quantities,
    planning.build_task_chain,
    planning.build_amplified_link,
    accounting.build_cost_total,
    accounting.build_cash_flow,
    accounting.build_piecewise_cost,
    accounting.build_portfolio,
    accounting.build_scaled_units,
]
# Only the seeds from this one on select these kinds, so that a lower seed keeps its model.
FIRST_LARGE_VALUE_SEED = 1_000_000
EXTENDED_BUILD_FUNCTIONS = [
    *BUILD_FUNCTIONS,
    *[large_values.build_epoch_slots] * 9,
    *[large_values.build_epoch_means] * 2,
]
# The seeds from this one on select only models that the solver reformulates, and near misses.
FIRST_STRUCTURE_SEED = 5_000_000
STRUCTURE_BUILD_FUNCTIONS: list[Callable[[Builder], None]] = [
    structures.build_consist_connections,
    structures.build_licensed_consists,
    structures.build_line_plan,
    networks.build_track_network,
    networks.build_train_paths,
    networks.build_crew_roster,
    structures.build_line_cars,
    structures.build_track_transfers,
    timetables.build_event_times,
    timetables.build_tension_cycles,
]


def select_build_function(seed: int) -> Callable[[Builder], None]:
    functions = BUILD_FUNCTIONS if seed < FIRST_LARGE_VALUE_SEED else EXTENDED_BUILD_FUNCTIONS
    functions = functions if seed < FIRST_STRUCTURE_SEED else STRUCTURE_BUILD_FUNCTIONS
    return functions[seed % len(functions)]


def get_kind(seed: int) -> str:
    return select_build_function(seed).__name__.removeprefix("build_")


def generate_model(seed: int) -> Model:
    builder = Builder(seed)
    select_build_function(seed)(builder)
    if seed >= FIRST_STRUCTURE_SEED:
        if builder.random.random() < 0.5:
            structures.perturb_model(builder)
        structures.shuffle_model(builder)
    builder.model.sign = builder.random.choice([1, 1, -1])
    builder.model.constant = builder.round_number(builder.random.choice([0, 0, 0, 7, -1234.56]))
    return builder.model
