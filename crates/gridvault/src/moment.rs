//! Points in time, as people type them.

use jiff::{
    Span, Timestamp, ZonedDateTime,
    civil::{Date, Time, Weekday},
    fmt::{rfc2822, strtime},
    tz::TimeZone,
};

use crate::{commands::local_zone, units::parse_keeping_duration};

const EXPECTED: &str = "expected a time such as 2027-01-12, \"2027-01-12 14:30\", 2027-01-12T13:30:00Z, yesterday, tuesday or \"2 days ago\"";
const DATES: [&str; 10] = [
    "%Y-%m-%d", "%Y/%m/%d", "%Y%m%d", "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d %B %Y", "%d %b %Y", "%B %d %Y",
    "%b %d %Y",
];
const TIMES: [&str; 6] = ["%H:%M:%S%.f", "%H:%M", "%I:%M %p", "%I:%M%p", "%I %p", "%I%p"];
const WEEKDAYS: [&str; 7] = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

/// Returns milliseconds since 1970. A day stands for its end. So does a second, since times are printed in those.
pub fn parse_moment(text: &str) -> Result<u64, String> {
    let zone = local_zone().map_err(|_| "this machine's time zone is not known; set TZ, as in TZ=Europe/Berlin")?;
    let moment = parse(text, &Timestamp::now().to_zoned_datetime(zone))?;
    let whole_second = if moment.subsec_nanosecond() == 0 { 999 } else { 0 };
    u64::try_from(moment.as_millisecond() + whole_second)
        .map_err(|_| "that is before 1970; write the year in full".into())
}

fn parse(text: &str, now: &ZonedDateTime) -> Result<Timestamp, String> {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    if ["%FT%H-%M", "%F %H-%M", "%Y%m%dT%H-%M"].iter().any(|format| strtime::parse(format, text.to_uppercase()).is_ok())
    {
        return Err(
            "what follows the hour may be minutes or an offset; write the time with a colon, as in 03:17".into()
        );
    }
    let with_offset = |format| strtime::parse(format, &text).and_then(|it| it.to_timestamp()).ok();
    let exact = text.parse().ok().or(parse_as_in_mail(&text)?);
    if let Some(exact) = exact.or_else(|| ["@%s", "%F %T%.f %z", "%F %T%.f %:z"].into_iter().find_map(with_offset)) {
        return Ok(exact);
    }
    if let Some(length) = if text.eq_ignore_ascii_case("now") { Some("0s") } else { text.strip_suffix(" ago") } {
        // Whole days, months and years go by the calendar, which has no place for `1.5 days`.
        let fixed = parse_keeping_duration(length)?;
        let then = length.parse::<Span>().or_else(|_| fixed.try_into()).and_then(|length| now.checked_sub(length));
        return then.map(|then| then.timestamp()).map_err(|_| "that is too long ago".into());
    }
    let text = text.to_lowercase().replace(',', "");
    let (text, now) = match text.strip_suffix(" utc") {
        Some(text) => (text, &now.with_time_zone(TimeZone::UTC)),
        None => (&*text, now),
    };
    let splits = text.match_indices([' ', 't']).map(|(at, _)| (&text[..at], &text[at + 1..])).chain([("today", text)]);
    let time_of = |text| TIMES.iter().find_map(|format| Time::strptime(format, text).ok());
    let (day, time) = { splits }.find_map(|(day, time)| Some((day, Some(time_of(time)?)))).unwrap_or((text, None));
    let (day, zone) = (parse_day(day, now.date())?, now.time_zone());
    match time {
        Some(time) => zone.to_ambiguous_timestamp(day.to_datetime(time)).unambiguous().map_err(|_| {
            format!("the clocks were changed then, so that time came twice or never; add its offset, as in {day}T{time}+01:00")
        }),
        None => day.to_zoned_datetime(zone.clone()).and_then(|day| Ok(day.end_of_day()?.timestamp())).map_err(|_| EXPECTED.into()),
    }
}

/// The library takes a zone's name that it does not know for UTC, and `CST` for the American zone of that name.
fn parse_as_in_mail(text: &str) -> Result<Option<Timestamp>, String> {
    let Ok(moment) = rfc2822::parse(text) else { return Ok(None) };
    let before_comment = text.split('(').next().unwrap_or(text);
    let zone = before_comment.split_whitespace().next_back().unwrap_or_default().to_uppercase();
    match &*zone {
        "UT" | "UTC" | "GMT" | "Z" => Ok(Some(moment.timestamp())),
        offset if offset.starts_with(['+', '-']) => Ok(Some(moment.timestamp())),
        "AM" | "PM" => Ok(None),
        _ => Err(format!("a zone's name such as {zone} may have several meanings; write its offset, such as +0100")),
    }
}

fn parse_day(text: &str, today: Date) -> Result<Date, String> {
    let name = text.strip_prefix("last ").unwrap_or(text);
    let weekday =
        WEEKDAYS.iter().zip(Weekday::Monday.cycle_forward()).find(|(it, _)| name.len() >= 3 && it.starts_with(name));
    let mut meanings = match (text, weekday) {
        ("today", _) => vec![today],
        ("yesterday", _) => Vec::from_iter(today.yesterday()),
        _ if text.len() < "20270112".len() && weekday.is_none() => Vec::new(),
        (_, Some((_, weekday))) => {
            let may_be_today = name == text && today.weekday() == weekday;
            today.nth_weekday(-1, weekday).into_iter().chain(may_be_today.then_some(today)).collect()
        }
        _ => DATES
            .iter()
            .filter_map(|format| Date::strptime(format, text).ok())
            .filter(|day| day.year() >= 1000)
            .collect(),
    };
    meanings.dedup();
    match meanings[..] {
        [] => Err(EXPECTED.into()),
        [day] => Ok(day),
        [one, other, ..] => Err(format!("that could be {one} or {other}; write one of those")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_a_friday(text: &str) -> Result<String, String> {
        parse(text, &"2027-01-15T12:00[Europe/Berlin]".parse().unwrap()).map(|moment| format!("{moment:.0}"))
    }

    #[test]
    fn the_usual_ways_to_write_a_time_agree() {
        let afternoon = "2027-01-12T13:30:00Z|2027-01-12 14:30+01:00|2027-01-12 14:30|2027-01-12T14:30:00| 2027-01-12  13:30 UTC\r|\
            Tue, 12 Jan 2027 14:30:00 +0100|2027-01-12 14:30:00.000 +0100|@1799760600|January 12, 2027 2:30 PM|12.1.2027 14:30|\
            12 Jan 2027 02:30 PM|12 Jan 2027 13:30 GMT|12 Jan 2027 14:30 +0100 (CET)|last Tuesday 14:30|\
            tue 2:30pm|2 days 21h 30min ago";
        for text in afternoon.split('|') {
            assert_eq!(on_a_friday(text).as_deref(), Ok("2027-01-12T13:30:00Z"), "{text}");
        }
        for text in "2027-01-14|2027/1/14|20270114|14/01/2027|1/14/2027|14 Jan 2027|Yesterday|thursday".split('|') {
            assert_eq!(on_a_friday(text).as_deref(), Ok("2027-01-14T22:59:59Z"), "{text}");
        }
        assert_eq!(["now", "12:00"].map(on_a_friday), [0; 2].map(|_| Ok("2027-01-15T11:00:00Z".into())));
    }

    #[test]
    fn months_years_and_days_go_back_by_the_calendar() {
        assert_eq!(on_a_friday("1 month ago").as_deref(), Ok("2026-12-15T11:00:00Z"));
        assert_eq!(on_a_friday("1year ago").as_deref(), Ok("2026-01-15T11:00:00Z"));
        // That was in summer time.
        assert_eq!(on_a_friday("92 days ago").as_deref(), Ok("2026-10-15T10:00:00Z"));
        assert_eq!(on_a_friday("1.5 days ago").as_deref(), Ok("2027-01-13T23:00:00Z"));
        assert_eq!(on_a_friday("2208h ago").as_deref(), Ok("2026-10-15T11:00:00Z"));
    }

    #[test]
    fn a_time_with_two_meanings_or_none_is_refused() {
        for (text, why) in [
            ("01/02/2027", "2027-02-01 or 2027-01-02"),
            ("friday", "2027-01-08 or 2027-01-15"),
            ("2026-10-25 02:30", "twice or never"),
            ("2026-03-29 02:30", "twice or never"),
            ("9 Jan 2027 14:30 CET", "its offset"),
            ("Sat, 9 Jan 2027 14:30:00 CST", "its offset"),
            ("2027-01-09T03-17", "with a colon"),
            ("2027-01-09 03-05", "with a colon"),
            ("3M ago", "minutes or months"),
            ("1m ago", "months"),
            ("27-01-12", "expected"),
            ("2027-02-30", "expected"),
            ("2027112", "expected"),
            ("3", "expected"),
            ("", "expected"),
        ] {
            assert!(on_a_friday(text).is_err_and(|error| error.contains(why)), "{text}: {:?}", on_a_friday(text));
        }
    }
}
