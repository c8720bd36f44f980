//! The checks of a request that need no catalog. They keep oversized values out of its log.

use blindcast_catalog::MAX_RESERVATION_PACK_COUNT;
use blindcast_format::VerifiedHeader;
use blindcast_protocol::owner::{
    MAX_REVISION_COUNT, MAX_UNDELETE_RANGE_COUNT, Request, are_headers_excessive, decode_value,
};

pub(super) fn decode_request(encoding: &[u8]) -> Result<Request, String> {
    let request = decode_value(encoding)?;
    match &request {
        Request::CommitRevision { revision, .. } | Request::RelocateRevision { revision, .. } => {
            revision.validate().map_err(|error| format!("invalid revision: {error}"))?;
        }
        Request::Reserve { packs, .. } if packs.len() > MAX_RESERVATION_PACK_COUNT => {
            return Err(format!(
                "reserved pack count {} exceeds the limit of {MAX_RESERVATION_PACK_COUNT}",
                packs.len()
            ));
        }
        Request::RemoveDuplicates { reservations, .. }
            if reservations.iter().map(|other| other.packs.len().max(1)).sum::<usize>()
                > MAX_RESERVATION_PACK_COUNT =>
        {
            return Err(format!("the packs exceed the limit of {MAX_RESERVATION_PACK_COUNT}"));
        }
        Request::Undelete { headers, .. } if are_headers_excessive(headers) => {
            return Err(format!(
                "the headers exceed the limit of {MAX_REVISION_COUNT} revisions or \
                 {MAX_UNDELETE_RANGE_COUNT} key ranges"
            ));
        }
        Request::Undelete { headers, .. } => {
            for header in headers {
                VerifiedHeader::verify_signature(header.clone())
                    .map_err(|error| format!("invalid revision header: {error}"))?;
            }
        }
        _ => {}
    }
    Ok(request)
}
