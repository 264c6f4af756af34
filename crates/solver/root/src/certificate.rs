//! The certificate of a first-order bound: its multipliers, and the cuts that have one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_cuts::{Cut, PackedCut, accumulate_differences, compute_differences};
use shunter_model::Problem;
use shunter_relax::{CertifiedBound, DualCertificate};
use shunter_task::BoundOffer;

use crate::cut_rows::append_cuts;

const FORMAT_TAG: [u8; 8] = *b"SHDUAL01";

#[derive(Serialize, Deserialize)]
struct PackedCertificate {
    cuts: Vec<PackedCut>,
    /// The rows of the model that have a nonzero multiplier.
    row_differences: Vec<u32>,
    /// For those rows, and then for `cuts`.
    multipliers: Vec<f64>,
    is_ray: bool,
    objective_limit: f64,
    column_bounds: Vec<(usize, f64, f64)>,
    corrected_columns: Vec<(usize, bool, [bool; 2])>,
}

pub struct RootCertificate {
    /// The model, with the cuts as further rows. They hold up to the objective limit of `duals`.
    pub problem: Problem,
    pub duals: DualCertificate,
}

impl RootCertificate {
    /// Returns `None` unless `payload` is a certificate of this kind.
    pub fn decode_payload(payload: &[u8], model: &Problem) -> Option<Self> {
        let packed: PackedCertificate =
            postcard::from_bytes(payload.strip_prefix(&FORMAT_TAG)?).ok()?;
        let problem =
            append_cuts(model, &Vec::from_iter(packed.cuts.iter().map(PackedCut::unpack_cut)));
        let model_rows = accumulate_differences(&packed.row_differences).map(|row| row as usize);
        let rows = model_rows.chain(model.row_count()..problem.row_count());
        let mut multipliers = vec![0.0; problem.row_count()];
        for (row, multiplier) in rows.zip(packed.multipliers) {
            *multipliers.get_mut(row)? = multiplier;
        }
        let PackedCertificate { is_ray, objective_limit, column_bounds, corrected_columns, .. } =
            packed;
        let duals = DualCertificate {
            multipliers,
            is_ray,
            objective_limit,
            column_bounds,
            corrected_columns,
        };
        Some(Self { problem, duals })
    }

    pub fn evaluate_bound(&self) -> CertifiedBound {
        self.duals.evaluate_bound(&self.problem)
    }
}

/// `duals` prove `bound` for `model` with `cuts`, which hold up to `objective_limit`.
pub fn create_offer(
    bound: CertifiedBound,
    model: Problem,
    (cuts, objective_limit): (Arc<Vec<Arc<Cut>>>, f64),
    duals: Arc<DualCertificate>,
) -> BoundOffer {
    BoundOffer::new(bound.get_value(), move || {
        let payload = encode_certificate(&duals, &cuts, objective_limit);
        // Without the unused cuts, the terms are added in another order. The claim has to be reproducible.
        let certificate = RootCertificate::decode_payload(&payload, &model);
        let claim = certificate.expect("the payload is a certificate").evaluate_bound().get_value();
        tracing::debug!(bound = bound.get_value(), claim, "evaluated a dual certificate");
        (claim, payload)
    })
}

fn encode_certificate(duals: &DualCertificate, cuts: &[Arc<Cut>], objective_limit: f64) -> Bytes {
    let first_cut_row = (duals.multipliers.len() - cuts.len()) as u32;
    let entries = (0..).zip(duals.multipliers.iter().copied());
    let (rows, multipliers): (Vec<u32>, _) = entries.filter(|entry| entry.1 != 0.0).unzip();
    let (model_rows, cut_rows) = rows.split_at(rows.partition_point(|&row| row < first_cut_row));
    let pack_cut = |row: &u32| PackedCut::pack_cut(&cuts[(row - first_cut_row) as usize]);
    let packed = PackedCertificate {
        cuts: cut_rows.iter().map(pack_cut).collect(),
        row_differences: compute_differences(model_rows),
        multipliers,
        is_ray: duals.is_ray,
        objective_limit: duals.objective_limit.min(objective_limit),
        column_bounds: duals.column_bounds.clone(),
        corrected_columns: duals.corrected_columns.clone(),
    };
    postcard::to_extend(&packed, FORMAT_TAG.to_vec()).expect("postcard supports the type").into()
}
