//! Bounds the memory of what a gateway's tabs have stated and not proved.
//!
//! Identities are free, so a limit per tab bounds nothing. Every router keeps a copy of most of it.

use rustc_hash::FxHashMap;

/// Bytes for the tabs of one failure domain. It admits several of the longest inventories.
const MAX_DOMAIN_BYTES: usize = 16 << 20;

/// Bytes for all tabs of one gateway. A dozen of these fit in a router's memory.
const MAX_TOTAL_BYTES: usize = 96 << 20;

/// Approximate bytes of an excluded replica, of an untrusted tab's replica, and of a serial that
/// only the gateway keeps.
pub(crate) const EXCLUSION_BYTES: usize = 100;
pub const CLAIM_BYTES: usize = 32;
pub(crate) const SERIAL_BYTES: usize = 16;

/// A margin that keeps domains with similar charges from displacing each other.
const DISPLACEMENT_FACTOR: usize = 2;

#[derive(Default)]
pub struct ClaimBudget {
    domain_bytes: FxHashMap<u32, usize>,
    total_bytes: usize,
}

impl ClaimBudget {
    /// Returns the bytes that a new inventory may take.
    pub fn get_inventory_bytes(&self, domain: u32) -> usize {
        self.subtract_charges(domain, MAX_DOMAIN_BYTES, MAX_TOTAL_BYTES)
    }

    /// Returns the bytes for other statements. They leave a quarter to the inventories of returning
    /// tabs, which may have last replicas.
    pub fn get_remaining_bytes(&self, domain: u32) -> usize {
        self.subtract_charges(domain, MAX_DOMAIN_BYTES / 4 * 3, MAX_TOTAL_BYTES / 4 * 3)
    }

    /// Returns whether the tabs of `other` give way to an inventory of `byte_count` from `domain`.
    pub fn is_displaced(&self, other: u32, domain: u32, byte_count: usize) -> bool {
        self.get_domain_bytes(other)
            > DISPLACEMENT_FACTOR * (self.get_domain_bytes(domain) + byte_count)
    }

    fn get_domain_bytes(&self, domain: u32) -> usize {
        self.domain_bytes.get(&domain).copied().unwrap_or(0)
    }

    fn subtract_charges(&self, domain: u32, domain_limit: usize, total_limit: usize) -> usize {
        let domain_bytes = self.get_domain_bytes(domain);
        domain_limit.saturating_sub(domain_bytes).min(total_limit.saturating_sub(self.total_bytes))
    }

    /// Replaces one tab's `charged_bytes` with `byte_count`.
    pub fn replace_charge(&mut self, domain: u32, charged_bytes: &mut usize, byte_count: usize) {
        let previous = std::mem::replace(charged_bytes, byte_count);
        if previous == byte_count {
            return;
        }
        self.total_bytes = self.total_bytes + byte_count - previous;
        let domain_bytes = self.domain_bytes.entry(domain).or_default();
        *domain_bytes = *domain_bytes + byte_count - previous;
        if *domain_bytes == 0 {
            self.domain_bytes.remove(&domain);
        }
    }
}
