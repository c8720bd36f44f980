//! When offers are on sale, and what a publication changes about a title's showing.

use serde::{Deserialize, Serialize};

use crate::{
    changes::ScopePattern,
    listing::{Listing, Scope},
};

/// Each seat is a row of the database.
pub const MAX_SEAT_COUNT: u32 = 100_000;

/// The Unix times between which an offer is on sale. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub opens_at: Option<u64>,
    pub closes_at: Option<u64>,
}

impl Window {
    pub fn has_opened(self, now_s: u64) -> bool {
        self.opens_at.is_none_or(|time_s| time_s <= now_s)
    }

    pub fn has_closed(self, now_s: u64) -> bool {
        self.closes_at.is_some_and(|time_s| time_s <= now_s)
    }
}

/// The windows that the owner last chose for all offers of a kind, which apply to later offers too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultWindows {
    pub(crate) film: Window,
    pub(crate) chapters: Window,
    pub(crate) subtitles: Window,
}

impl DefaultWindows {
    pub(crate) fn get_window(self, scope: &Scope) -> Window {
        match scope {
            Scope::Film => self.film,
            Scope::Chapter(_) => self.chapters,
            Scope::Subtitle(_) => self.subtitles,
        }
    }

    /// For a listing that has no record of them. A kind has the window that all its offers share,
    /// or else the one that the film and all chapters share, or else the film's.
    pub(crate) fn infer_from(listing: &Listing) -> Self {
        let find_shared = |is_selected: fn(&Scope) -> bool| {
            let scopes = listing.offers.iter().map(|offer| &offer.scope);
            let mut windows =
                scopes.filter(|scope| is_selected(scope)).map(|scope| listing.get_window(scope));
            windows.next().filter(|first| windows.all(|window| window == *first))
        };
        let film = find_shared(Scope::is_playable).unwrap_or(listing.get_window(&Scope::Film));
        Self {
            film,
            chapters: find_shared(|scope| matches!(scope, Scope::Chapter(_))).unwrap_or(film),
            subtitles: find_shared(|scope| !scope.is_playable()).unwrap_or(film),
        }
    }
}

/// Replaces the window of some offers.
#[derive(Clone, Serialize, Deserialize)]
pub struct WindowChange {
    /// `None` selects every offer.
    pub(crate) pattern: Option<ScopePattern>,
    pub(crate) window: Window,
}

impl WindowChange {
    /// `scope` is as in `--offer`, or `all`.
    pub fn new(scope: &str, window: Window) -> Result<Self, String> {
        if window.opens_at.is_some_and(|time_s| window.has_closed(time_s)) {
            return Err(format!("the window of {scope} must close after it opens"));
        }
        Ok(Self { pattern: (scope != "all").then(|| scope.parse()).transpose()?, window })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum ShowingChange {
    #[default]
    Keep,
    /// Schedules a showing, or changes the one that is scheduled. `None` keeps a value.
    Schedule {
        /// The Unix time, and the IANA name of the time zone in which it is announced.
        start: Option<(u64, String)>,
        /// `Some(None)` removes the limit.
        seat_count: Option<Option<u32>>,
    },
    /// Refunds the tickets, and withdraws the title's offers.
    Cancel,
}
