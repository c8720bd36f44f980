//! Uploads and other requests of owners.

use blindcast_catalog::{Outcome, Rejection};
use blindcast_protocol::{LinkId, Timestamp, owner::OwnerMessage};

use crate::{
    CatalogToken, RouterConfig,
    context::Context,
    storage::{ConfirmationId, ConfirmationResult},
};

pub(crate) struct Owner;

impl Owner {
    pub(crate) fn new(_config: &RouterConfig) -> Self {
        Self
    }

    pub(crate) fn handle_message(&mut self, _: &mut Context, _: LinkId, _: OwnerMessage) {}

    pub(crate) fn handle_link_closed(&mut self, _: &mut Context, _: LinkId) {}

    pub(crate) fn handle_confirmation(
        &mut self,
        _: &mut Context,
        _: ConfirmationId,
        _: ConfirmationResult,
    ) {
    }

    pub(crate) fn handle_catalog_result(
        &mut self,
        _: &mut Context,
        _: CatalogToken,
        _: Result<Outcome, Rejection>,
    ) {
    }

    pub(crate) fn handle_timeout(&mut self, _: &mut Context) {}

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}
