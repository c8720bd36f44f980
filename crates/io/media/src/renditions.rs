//! The choice of a film's H.264 SDR renditions.

use std::collections::BTreeSet;

use blindcast_packaging::{
    UHD_VERSION,
    ladder::{DecoderSupport, EncodingTarget, Ladder},
};

use crate::PackageOptions;

/// Returns the track name and the target of each rendition, largest first.
pub(crate) fn choose_renditions(
    options: &PackageOptions,
    ladder: &Ladder,
    default_sides: Vec<u32>,
    support: DecoderSupport,
    notes: &mut Vec<String>,
) -> Vec<(String, EncodingTarget)> {
    let mut sides: BTreeSet<_> = options.renditions.iter().map(|size| size.short_side).collect();
    let is_default = sides.is_empty() && !options.no_renditions;
    let fallback_side = ladder.get_fallback_side();
    let needs_fallback = match support {
        DecoderSupport::Universal => false,
        DecoderSupport::Common => is_default,
        DecoderSupport::Limited => true,
    };
    let is_current = options.get_packaging_version() >= UHD_VERSION;
    // The saved renditions were chosen for a main track of at most 1080p and 12 Mbit/s.
    let exceeds_hd = default_sides.len() > 1 && default_sides[0] == fallback_side;
    if is_default || (is_current && options.replaces_hd_revision && exceeds_hd) {
        sides.extend(default_sides);
    }
    if is_current && needs_fallback {
        sides.insert(fallback_side);
    }
    let choose_target = |short_side| {
        let name = format!("video:{short_side}p");
        let target = ladder.create_rendition_target(short_side);
        notes.push(match target.map(|target| target.size) {
            Some([width, height]) => format!("{name}: encoded as H.264 at {width}x{height}"),
            None => format!("{name}: left out, because the source is smaller"),
        });
        Some((name, target?))
    };
    sides.into_iter().rev().filter_map(choose_target).collect()
}
