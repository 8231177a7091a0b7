//! The wall clock, which tests replace.

/// This machine's clock, which may be wrong and may step.
pub(crate) type Clock = std::sync::Arc<dyn Fn() -> larkspur_wire::Time + Send + Sync>;
