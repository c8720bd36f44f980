//! The choice among the kinds of source from which a pack can be copied.

/// Where a pack's bytes may be found, apart from its parity.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Supply {
    /// Counted holders and archives, of those whose routers this one reaches.
    pub(crate) has_replica: bool,
    pub(crate) has_archive: bool,
    pub(crate) has_uploader: bool,
    pub(crate) has_parts: bool,
    /// A holder that is on probation, or whose replica is excluded.
    pub(crate) has_uncounted_holder: bool,
    /// An attempt has failed since the pack's health last changed.
    pub(crate) has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Replicas,
    ReplicasAndArchives,
    Parts,
    Uploaders,
    UncountedHolders,
    Parity,
}

/// Returns the cheapest method that may work. `is_recoverable` tells whether parity does.
pub(crate) fn choose_method(
    supply: Supply,
    is_recoverable: impl FnOnce() -> bool,
) -> Option<Method> {
    Some(match supply {
        Supply { has_replica: true, has_failed: false, .. } => Method::Replicas,
        Supply { has_replica: true, .. } => Method::ReplicasAndArchives,
        Supply { has_parts: true, .. } => Method::Parts,
        Supply { has_uploader: true, .. } => Method::Uploaders,
        Supply { has_archive: true, .. } => Method::ReplicasAndArchives,
        Supply { has_uncounted_holder: true, has_failed: false, .. } => Method::UncountedHolders,
        _ if is_recoverable() => Method::Parity,
        _ => return supply.has_uncounted_holder.then_some(Method::UncountedHolders),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_parity_only_without_a_whole_source_and_gives_up_only_without_any() {
        for bits in 0..128 {
            let [
                has_replica,
                has_archive,
                has_uploader,
                has_parts,
                has_uncounted_holder,
                is_recoverable,
                has_failed,
            ] = std::array::from_fn(|index| bits >> index & 1 == 1);
            let supply = Supply {
                has_replica,
                has_archive,
                has_uploader,
                has_parts,
                has_uncounted_holder,
                has_failed,
            };
            let method = choose_method(supply, || is_recoverable);
            let has_whole_source = has_replica || has_archive || has_uploader || has_parts;
            assert!(
                method != Some(Method::Parity) || (is_recoverable && !has_whole_source),
                "{supply:?}"
            );
            assert_eq!(
                method.is_some(),
                has_whole_source || has_uncounted_holder || is_recoverable
            );
        }
    }
}
