//! Links for a viewer's rentals.

use std::time::Duration;

use blindcast_format::{TicketId, TitleId};
use blindcast_keys::Link;

use crate::{
    error::ApiResult,
    revision::RevisionId,
    store::{Rental, Store, Version, ViewerId},
};

#[derive(Clone, Copy, Default)]
pub(crate) struct AccessOptions {
    /// How long a link outlives its rentals. The default is the film's duration.
    pub(crate) grace: Option<Duration>,
    /// The preferred version, if the viewer has several.
    pub(crate) revision_id: Option<RevisionId>,
    /// The ticket of the link that is playing. Its rentals remain usable during their grace period.
    pub(crate) ticket_id: Option<TicketId>,
}

pub(crate) struct Access {
    /// A link for one of `versions`, and that version's revision.
    pub(crate) link: Option<(Link, RevisionId)>,
    pub(crate) versions: Vec<Version>,
    /// Expired and revoked rentals that no later or active one replaces, newest first.
    pub(crate) ended_rentals: Vec<Rental>,
}

/// Issues a link for the viewer's active rentals of a title. Writes nothing.
///
/// A link outlives its rentals by the grace period, so that playback in progress can finish.
pub(crate) fn issue_access(
    store: &Store,
    viewer: ViewerId,
    title_id: TitleId,
    options: AccessOptions,
) -> ApiResult<Access> {
    let rentals = store.list_viewer_rentals(viewer, Some(title_id))?;
    let get_link_expiry = |rental: &Rental| -> ApiResult<u64> {
        let duration_ms =
            store.get_revision(rental.revision_id)?.metadata.timeline.get_duration_ms();
        let grace_s = options.grace.map_or(duration_ms.div_ceil(1000), |grace| grace.as_secs());
        Ok(rental.expires_at.saturating_add(grace_s))
    };
    let (mut usable_rentals, mut ended_rentals) = (Vec::new(), Vec::new());
    for rental in &rentals {
        let is_playing = !rental.is_revoked && Some(rental.ticket_id) == options.ticket_id;
        if rental.is_active(store.now_s) || (is_playing && store.now_s < get_link_expiry(rental)?) {
            usable_rentals.push(rental.clone());
        }
        let is_replaced = rentals.iter().any(|other| {
            (other.id > rental.id || other.is_active(store.now_s))
                && other.scope.includes(&rental.scope)
        });
        if !is_replaced {
            ended_rentals.push(rental.clone());
        }
    }
    let versions = store.list_versions(&usable_rentals)?;
    let preferred =
        versions.iter().find(|version| Some(version.revision_id) == options.revision_id);
    let link = preferred.or(versions.first()).map(|version| {
        let is_extended = |rental: &&Rental| {
            (version.rentals.iter()).any(|other| {
                other.expires_at > rental.expires_at && other.scope.includes(&rental.scope)
            })
        };
        let rentals = version.rentals.iter().filter(|rental| !is_extended(rental));
        let earliest = rentals.min_by_key(|rental| rental.expires_at);
        let earliest = earliest.expect("a version has a rental");
        let link = version.issue_link(earliest.ticket_id, get_link_expiry(earliest)?);
        link.map(|link| (link, version.revision_id))
    });
    Ok(Access { link: link.transpose()?, versions, ended_rentals })
}
