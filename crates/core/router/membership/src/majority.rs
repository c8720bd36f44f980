//! Which side of a split the tabs follow.

/// Returns whether the `routers`, in ID order, that satisfy `is_member` are the majority. Of two
/// equal halves, the one with the first router is.
pub fn is_majority<T>(routers: &[T], is_member: impl Fn(&T) -> bool) -> bool {
    let member_count = routers.iter().filter(|router| is_member(router)).count();
    2 * member_count + usize::from(routers.first().is_some_and(is_member)) > routers.len()
}
