//! A bound on the whole problem, on its way from a task source to its confirmation.

use bytes::Bytes;

/// Most offers are replaced by a better one before they are sent, so the certificate is encoded on demand.
pub struct BoundOffer {
    /// It selects among offers and caps the claim, but proves nothing.
    pub bound: f64,
    encode: Box<dyn FnOnce() -> (f64, Bytes) + Send>,
}

impl BoundOffer {
    /// `encode` returns the bound that an evaluation of the certificate gives, and the certificate.
    pub fn new(bound: f64, encode: impl FnOnce() -> (f64, Bytes) + Send + 'static) -> Self {
        Self { bound, encode: Box::new(encode) }
    }

    /// Returns the claimed bound and its certificate. This can take a pass over the problem.
    pub fn encode_claim(self) -> (f64, Bytes) {
        let (bound, certificate) = (self.encode)();
        (bound.min(self.bound), certificate)
    }
}
