//! Which keys may act as a member, and on a title.

use blindcast_catalog::{Member, Rejection, Title};
use blindcast_format::{PublicKey, TitleId};
use blindcast_protocol::owner::RequestError;

use crate::context::Context;

pub(super) fn is_operator(context: &Context, key: PublicKey) -> bool {
    context.catalog.get_cluster().is_some_and(|cluster| cluster.operator == key)
}

pub(super) fn authorize_member(context: &Context, key: PublicKey) -> Result<Member, RequestError> {
    let member = context.catalog.get_member(key).filter(|member| member.is_enrolled);
    member.ok_or_else(|| convert_rejection(Rejection::NotEnrolled { owner: key }))
}

/// Accepts the operator and enrolled members.
pub(super) fn authorize_reader(context: &Context, key: PublicKey) -> Result<(), RequestError> {
    if is_operator(context, key) { Ok(()) } else { authorize_member(context, key).map(drop) }
}

/// Accepts the operator, and the title's owner while it is enrolled.
pub(super) fn authorize_title(
    context: &Context,
    key: PublicKey,
    title: TitleId,
) -> Result<Title, RequestError> {
    let record = context.catalog.get_title(title).ok_or(RequestError::TitleNotFound(title))?;
    if record.owner != key && !is_operator(context, key) {
        return Err(convert_rejection(Rejection::NotAuthorized { requester: key, title }));
    }
    authorize_reader(context, key).map(|()| record)
}

pub(super) fn convert_rejection(rejection: Rejection) -> RequestError {
    match rejection {
        Rejection::Unavailable { .. } => RequestError::Unavailable(rejection.to_string()),
        Rejection::NoSpace { .. } => RequestError::NoSpace,
        Rejection::ParentMismatch { .. } => RequestError::RevisionConflict,
        Rejection::PackNotReserved { .. } => RequestError::PackRemoved,
        Rejection::TitleNotFound { title } => RequestError::TitleNotFound(title),
        _ => RequestError::Refused(rejection.to_string()),
    }
}
