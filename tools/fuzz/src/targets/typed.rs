//! What a client's user types, or a hook prints: times, lengths of retention, limits, dated keys, and names in a mount.

use gridvault_api::Key;

use crate::{
    hook::Ready,
    moment::parse_moment,
    names::{Name, of_part},
    units::{parse_keeping_duration, parse_lock_duration},
};

pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    _ = (parse_moment(&text), parse_keeping_duration(&text), parse_lock_duration(&text), Ready::parse(input));
    _ = (text.parse::<gridvault_grpc::Limit>(), Name::parse(&text));
    assert_eq!(Name::parse(&of_part(&text)), Some(Name::Part(&text)));

    let (one, other) = text.split_once('|').unwrap_or((&text, &text));
    let (Ok(one), Ok(other)) = (one.parse::<Key>(), other.parse::<Key>()) else { return };
    assert_eq!(one.differs_only_in_time(&other), other.differs_only_in_time(&one));
    if one.differs_only_in_moment(&other) {
        assert_eq!(one.before_moment(), other.before_moment());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "2011-12-30",
        "9999-12-30T13:30:00.5+01:00",
        "Tue, 12 Jan 2027 14:30:00 +0100",
        "last tuesday 2:30 pm utc",
        "January 12, 2027 14:30",
        "@1799449200",
        "2 days ago",
        "1y 6months",
        "10MiB/s",
        "nbd+unix:///disk?socket=/run/a base\n",
        "%latest",
        "db/2027-01-12T03:00/ü|db/2027-02-01T03:00/ü",
        "vm/12.Jan.2027-mon|vm/20270113-tue",
    ];
    seeds.map(Vec::from).into()
}
