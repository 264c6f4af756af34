//! Draws the settings of each search. Their best values differ by a factor of 3 and more between models,
//! so each value is drawn by the violations that it has removed for its work.

use rand::{Rng, seq::IndexedRandom};

use super::{costs::MoveCosts, search::ChainOptions, structure::RowOrder};

const VALUE_COUNT: usize = 4;
const SETTING_COUNT: usize = 4;
const ORDERS: [RowOrder; VALUE_COUNT] =
    [RowOrder::FlowsLast, RowOrder::Oldest, RowOrder::ContinuousFirst, RowOrder::Lightest];
const EXPANSION_LIMITS: [u32; VALUE_COUNT] = [1, 3, 10, 50];
const MOVE_LENGTHS: [f32; VALUE_COUNT] = [0.005, 0.03, 0.1, 0.3];
const BUCKET_WIDTHS: [f32; VALUE_COUNT] = [0.03, 0.1, 0.3, 1.0];
/// The probability of a value follows this power of its rate of success, down to a share of the best.
const RATE_EXPONENT: i32 = 3;
const MIN_SHARE: f32 = 0.08;
/// The records are halved at this many successes, because the last violations differ from the first.
const MAX_SUCCESS_COUNT: f32 = 300.0;
const PRIOR_SUCCESS_COUNT: f32 = 3.0;

/// By setting, the index of its value.
pub type Choice = [usize; SETTING_COUNT];

/// By setting and value, the successes and the work of the searches.
#[derive(Clone, Copy, Default)]
pub struct SettingRecords([[[f32; 2]; VALUE_COUNT]; SETTING_COUNT]);

impl SettingRecords {
    pub fn record_search(&mut self, choice: Choice, is_successful: bool, work: usize) {
        for (records, index) in self.0.iter_mut().zip(choice) {
            records[index][0] += f32::from(is_successful);
            records[index][1] += work as f32;
        }
    }

    pub fn merge_records(&mut self, other: &Self) {
        let factor = if self.sum_records()[0] > MAX_SUCCESS_COUNT { 0.5 } else { 1.0 };
        let totals = self.0.as_flattened_mut().as_flattened_mut();
        for (total, addend) in totals.iter_mut().zip(other.0.as_flattened().as_flattened()) {
            *total = factor * (*total + addend);
        }
    }

    fn sum_records(&self) -> [f32; 2] {
        [0, 1].map(|index| self.0[0].iter().map(|record| record[index]).sum())
    }

    pub fn draw_choice(&self, random: &mut impl Rng) -> Choice {
        let [success_count, work] = self.sum_records();
        let prior_work = PRIOR_SUCCESS_COUNT * (work + 1.0) / (success_count + 1.0);
        self.0.map(|records| {
            let rates =
                records.map(|[count, work]| (count + PRIOR_SUCCESS_COUNT) / (work + prior_work));
            let best_rate = rates.into_iter().fold(0.0, f32::max);
            let get_share =
                |&index: &usize| (rates[index] / best_rate).powi(RATE_EXPONENT).max(MIN_SHARE);
            let indices: [usize; VALUE_COUNT] = std::array::from_fn(|index| index);
            *indices.choose_weighted(random, get_share).expect("each share is positive")
        })
    }
}

pub fn create_options(
    choice: Choice,
    work_limit: usize,
    costs: MoveCosts,
    cost_weight: f32,
) -> ChainOptions {
    ChainOptions {
        work_limit,
        order: ORDERS[choice[0]],
        expansion_limit: EXPANSION_LIMITS[choice[1]],
        move_length: MOVE_LENGTHS[choice[2]],
        bucket_width: BUCKET_WIDTHS[choice[3]],
        costs,
        cost_weight,
    }
}
