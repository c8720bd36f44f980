//! The options of `publish` that name local times.

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_listing::{MAX_SEAT_COUNT, ShowingChange, Window, WindowChange};
use jiff::{
    Timestamp,
    civil::{Date, DateTime},
    tz::TimeZone,
};

#[derive(Clone, Default, clap::Args)]
pub(super) struct ScheduleOptions {
    /// Schedule or move a premiere, such as "2027-03-01 20:00"; the film's offer sells its tickets
    #[arg(long, value_name = "TIME")]
    showing: Option<String>,
    /// Limit of the premiere's tickets, or none
    #[arg(long, value_name = "COUNT", value_parser = parse_seat_count)]
    seats: Option<SeatCount>,
    /// Cancel the premiere, refund its tickets and withdraw the title's offers
    #[arg(long, conflicts_with_all = ["showing", "seats"])]
    cancel_showing: bool,
    /// When offers are on sale, such as all=2027-03-01..2027-03-31. SCOPE is as in --offer, or all;
    /// each end is a date, a time, or empty for no limit
    #[arg(long = "window", value_name = "SCOPE=OPENS..CLOSES")]
    windows: Vec<String>,
    /// IANA time zone of these times, such as Europe/Paris [default: this computer's]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
}

#[derive(Clone, Copy)]
struct SeatCount(Option<u32>);

fn parse_seat_count(text: &str) -> Result<SeatCount, String> {
    match text.parse() {
        Ok(count @ 1..=MAX_SEAT_COUNT) => Ok(SeatCount(Some(count))),
        _ if text == "none" => Ok(SeatCount(None)),
        _ => Err(format!("expected 1 to {MAX_SEAT_COUNT}, or none")),
    }
}

fn to_unix_seconds(time: Timestamp) -> anyhow::Result<u64> {
    time.as_second().try_into().map_err(|_| anyhow!("{time} is before 1970"))
}

/// Parses a local time in `zone`, or a time with its own offset.
fn parse_time(text: &str, zone: &TimeZone) -> anyhow::Result<u64> {
    ensure!(
        text.contains(':'),
        "{text:?} has no time of day: expected a time such as \"2027-03-01 20:00\""
    );
    if let Ok(time) = text.parse() {
        let (local, zone_local) = (text.parse::<DateTime>().ok(), zone.to_datetime(time));
        // The parser reads the end of "20:00-22:00" as an offset.
        ensure!(
            local.is_none_or(|local| local >= TimeZone::UTC.to_datetime(time) || local == zone_local),
            "{text:?} ends with an offset that its time zone does not have: expected one time, such as \"2027-03-01 20:00\", and --time-zone"
        );
        return to_unix_seconds(time);
    }
    // The parser would ignore it.
    ensure!(!text.contains('['), "{text:?} has a time zone in brackets: pass that as --time-zone");
    let local: DateTime = text.parse().with_context(|| {
        format!("invalid time {text:?}: expected one such as \"2027-03-01 20:00\"")
    })?;
    let time = zone.to_ambiguous_timestamp(local).unambiguous().map_err(|_| {
        anyhow!("the clocks change at {text:?}, so it occurs twice or never: add its offset, such as +01:00")
    })?;
    to_unix_seconds(time)
}

/// A date as the end of a window includes that day.
fn parse_limit(text: &str, zone: &TimeZone, is_end: bool) -> anyhow::Result<Option<u64>> {
    if text.is_empty() || text.contains(':') {
        return (!text.is_empty()).then(|| parse_time(text, zone)).transpose();
    }
    let date: Date = text
        .parse()
        .with_context(|| format!("invalid date {text:?}: expected one such as 2027-03-01"))?;
    let date = if is_end { date.tomorrow()? } else { date };
    to_unix_seconds(date.to_zoned_datetime(zone.clone())?.timestamp()).map(Some)
}

fn parse_window(text: &str, zone: &TimeZone) -> anyhow::Result<WindowChange> {
    let parts =
        text.split_once('=').and_then(|(scope, times)| Some((scope, times.split_once("..")?)));
    let Some((scope, (start, end))) = parts else {
        bail!("invalid --window {text:?}: expected one such as all=2027-03-01..2027-03-31")
    };
    let window = Window {
        opens_at: parse_limit(start, zone, false)?,
        closes_at: parse_limit(end, zone, true)?,
    };
    WindowChange::new(scope, window).map_err(anyhow::Error::msg)
}

/// Parses `START..END`, of which neither may be empty.
pub(super) fn parse_period(text: &str, zone: &TimeZone) -> anyhow::Result<(u64, u64)> {
    let (start, end) = text.split_once("..").unwrap_or_default();
    (parse_limit(start, zone, false)?.zip(parse_limit(end, zone, true)?)).with_context(|| {
        format!("invalid dates {text:?}: expected two, such as 2027-03-01..2027-03-31")
    })
}

/// The default is this computer's.
pub(super) fn parse_time_zone(name: Option<&str>) -> anyhow::Result<TimeZone> {
    let Some(name) = name else { return Ok(TimeZone::system()) };
    TimeZone::get(name)
        .map_err(|_| anyhow!("unknown --time-zone {name:?}: expected one such as Europe/Paris"))
}

/// Formats a Unix time for the owner.
pub(super) fn format_local_time(time_s: u64, zone_name: &str) -> String {
    match (Timestamp::from_second(time_s as i64), TimeZone::get(zone_name)) {
        (Ok(time), Ok(zone)) => {
            format!("{} {zone_name}", time.to_zoned_datetime(zone).strftime("%Y-%m-%d %H:%M:%S"))
        }
        _ => crate::clock::format_time(time_s),
    }
}

impl ScheduleOptions {
    pub(super) fn parse_changes(&self) -> anyhow::Result<(ShowingChange, Vec<WindowChange>)> {
        let has_times = self.showing.is_some() || !self.windows.is_empty();
        ensure!(
            has_times || self.time_zone.is_none(),
            "--time-zone applies to --showing and --window: pass one of them"
        );
        let zone = parse_time_zone(self.time_zone.as_deref())?;
        let get_zone_name =
            || zone.iana_name().context("this computer's time zone has no name: pass --time-zone");
        let start = (self.showing.as_deref())
            .map(|text| anyhow::Ok((parse_time(text, &zone)?, get_zone_name()?.to_owned())))
            .transpose()?;
        let showing = match (start, self.seats) {
            _ if self.cancel_showing => ShowingChange::Cancel,
            (None, None) => ShowingChange::Keep,
            (start, seats) => {
                ShowingChange::Schedule { start, seat_count: seats.map(|count| count.0) }
            }
        };
        Ok((
            showing,
            self.windows.iter().map(|text| parse_window(text, &zone)).collect::<Result<_, _>>()?,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_local_times_and_refuses_those_that_a_change_of_the_clocks_makes_ambiguous() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let parse = |text, is_end| {
            parse_limit(text, &zone, is_end).ok().flatten().map(crate::clock::format_time)
        };
        for (text, is_end, expected) in [
            ("2027-03-01 20:00", false, Some("2027-03-01T19:00:00Z")),
            ("2027-07-01T20:00", false, Some("2027-07-01T18:00:00Z")),
            ("2027-03-28", false, Some("2027-03-27T23:00:00Z")),
            ("2027-03-28", true, Some("2027-03-28T22:00:00Z")),
            ("2027-03-28 02:30", false, None),
            ("2027-10-31 02:30", false, None),
            ("2027-07-01T20:00[America/New_York]", false, None),
            ("2027-03-01 20:00-22:00", false, None),
            ("2027-03-01 10:00-12:00", false, None),
            ("2027-03-01T20:00Z", false, Some("2027-03-01T20:00:00Z")),
            ("2027-10-31 02:30+01:00", false, Some("2027-10-31T01:30:00Z")),
        ] {
            assert_eq!(parse(text, is_end).as_deref(), expected, "{text}");
        }
        assert!(
            parse_time("2027-03-01", &zone).is_err()
                && parse_window("film=2027-03-02..2027-03-01", &zone).is_err()
        );
    }
}
