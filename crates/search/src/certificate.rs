//! Evaluates the certificate that a task source of any process has offered.

use shunter_relax::CertifiedBound;
use shunter_root::RootCertificate;

use crate::Prepared;

impl Prepared {
    /// Returns the bound on all feasible points that `payload` proves.
    pub fn evaluate_certificate(&self, payload: &[u8]) -> CertifiedBound {
        shunter_decompose::evaluate_certificate(payload, self.get_problem())
            .or_else(|| Some(self.decode_root_certificate(payload)?.evaluate_bound()))
            .unwrap_or(CertifiedBound::TRIVIAL)
    }

    /// Returns the problem of the first-order root, unless that is the presolved one.
    pub fn get_relaxed_problem(&self) -> Option<&shunter_model::Problem> {
        self.get_cost_relaxation().map(|relaxation| &relaxation.problem)
    }

    pub fn decode_root_certificate(&self, payload: &[u8]) -> Option<RootCertificate> {
        RootCertificate::decode_payload(
            payload,
            self.get_relaxed_problem().unwrap_or(self.get_problem()),
        )
    }
}
