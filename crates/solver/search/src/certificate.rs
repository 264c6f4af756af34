//! Evaluates the certificate that a task source of any process has offered.

use shunter_relax::CertifiedBound;
use shunter_root::RootCertificate;

use crate::Prepared;

impl Prepared {
    /// Returns the bound on all feasible points that `payload` proves. A clause proof takes up to `thread_count`
    /// threads, and proves nothing once `should_stop` holds.
    pub fn evaluate_certificate(
        &self,
        payload: &[u8],
        thread_count: usize,
        should_stop: &(dyn Fn() -> bool + Sync),
    ) -> CertifiedBound {
        let compile_formula = |prices| {
            let presolved = self.get_presolved()?;
            shunter_sat::Formula::compile(&presolved.problem, &presolved.is_implied_integer, prices)
        };
        shunter_decompose::evaluate_certificate(payload, self.get_problem())
            .or_else(|| Some(self.decode_root_certificate(payload)?.evaluate_bound()))
            .or_else(|| {
                shunter_sat::evaluate_certificate(
                    payload,
                    compile_formula,
                    thread_count,
                    should_stop,
                )
            })
            .unwrap_or(CertifiedBound::TRIVIAL)
    }

    /// Returns the problem of the first-order root, unless that is the presolved one.
    pub fn get_relaxed_problem(&self) -> Option<&shunter_model::Problem> {
        self.get_cost_relaxation().map(|relaxation| &relaxation.problem)
    }

    /// Returns the bound that `payload` claims, if it is a clause proof.
    pub fn read_clause_proof_bound(payload: &[u8]) -> Option<f64> {
        shunter_sat::read_claimed_bound(payload)
    }

    pub fn decode_root_certificate(&self, payload: &[u8]) -> Option<RootCertificate> {
        RootCertificate::decode_payload(
            payload,
            self.get_relaxed_problem().unwrap_or(self.get_problem()),
        )
    }
}
