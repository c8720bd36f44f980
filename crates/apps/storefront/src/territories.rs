//! The country of a viewer's address, from the operator's database in MaxMind's format.

use std::{net::IpAddr, path::Path};

use anyhow::Context;
use blindcast_listing::Listing;
use maxminddb::{PathElement::Key, Reader};

use crate::{
    error::{ApiResult, Conflict},
    state::Storefront,
    store::Store,
};

pub(crate) struct CountryDatabase(Reader<Vec<u8>>);

impl CountryDatabase {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let reader = Reader::open_readfile(path);
        reader.map(Self).with_context(|| format!("cannot read --country-database {path:?}"))
    }

    fn find_country(&self, address: IpAddr) -> Option<&str> {
        let record = self.0.lookup(address.to_canonical()).ok()?;
        record.decode_path(&[Key("country"), Key("iso_code")]).ok()?
    }
}

impl Storefront {
    /// A listing with territories is not sold to an address whose country is unknown.
    pub(crate) fn is_blocked(&self, listing: &Listing, address: IpAddr) -> bool {
        let territories = &listing.details.territories;
        let find_country = || self.countries.as_ref()?.find_country(address);
        !territories.is_empty()
            && find_country().is_none_or(|country| territories.iter().all(|code| code != country))
    }

    pub(crate) fn check_territory(&self, listing: &Listing, address: IpAddr) -> ApiResult<()> {
        if self.is_blocked(listing, address) { Err(Conflict::OtherCountry.into()) } else { Ok(()) }
    }

    /// A pass is sold only where all of its films are.
    pub(crate) fn check_pass_territories(
        &self,
        store: &Store,
        pass_id: &str,
        address: IpAddr,
    ) -> ApiResult<()> {
        let mut films = store.list_pass_films(pass_id)?.into_iter();
        films.try_for_each(|film| {
            self.check_territory(&store.get_title(film.title_id)?.listing, address)
        })
    }
}
