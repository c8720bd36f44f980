//! Verifies what tabs state about their packs and links, and gates every deletion of a replica.

mod challenges;
mod claim_budget;
mod deletion;
mod evidence;
mod inventory;
mod measurement;
mod placement_key;

pub use challenges::{Auditor, Challenge, Purpose, Verdict};
pub use claim_budget::{CLAIM_BYTES, ClaimBudget};
pub use deletion::{Cause, Deletions, MAX_DELETION_COUNT, Plan, needs_cleanup};
pub use evidence::{EvidenceRequests, Requester, send_evidence};
pub use inventory::Inventory;
pub use measurement::Measurement;
pub use placement_key::PlacementKey;
