//! A fault that moves from host to host, as the other tenants of shared machines do.

use std::num::NonZeroU32;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;

use crate::{Error, Fault, Who, require};

/// The most seconds over which spells are drawn.
const LONGEST_S: f64 = 3600.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Spells {
    /// The share of the committee at which a spell begins in each second.
    percent_each_s: f64,
    longest_s: NonZeroU32,
    /// Each spell's amount lies between this and the fault's.
    least_amount: f64,
}

/// One fault for each spell. They depend only on the committee's size, so all shards agree on them.
pub(crate) fn in_spells(fault: toml::Value, validators: usize) -> Result<Vec<toml::Value>, Error> {
    #[derive(Deserialize)]
    struct Moving {
        spells: Spells,
        #[serde(flatten)]
        whole: Fault,
    }
    let Moving { spells, whole } = fault.try_into()?;
    let (seconds, amounts) =
        (whole.for_s.unwrap_or(0.0), spells.least_amount..=whole.amount.unwrap_or(0.0));
    let is_sound = whole.who == Who::All
        && (1.0..=LONGEST_S).contains(&seconds)
        && (0.0..=100.0).contains(&spells.percent_each_s)
        && (amounts.end() - amounts.start()).is_finite()
        && !amounts.is_empty();
    require(is_sound, || {
        format!(
            "{}: spells need who = \"all\", a for_s of 1 to {LONGEST_S}, a percentage, and an amount of at least least_amount",
            whole.kind
        )
    })?;
    let each_s = (spells.percent_each_s / 100.0 * validators as f64).round().max(1.0) as usize;
    let mut rng = ChaCha8Rng::seed_from_u64(validators as u64);
    let mut ends_s = vec![f64::MIN; validators];
    let mut faults = Vec::new();
    for at_s in (0..seconds as u32).map(|second| whole.at_s + f64::from(second)) {
        for victim in (0..validators).filter(|&it| ends_s[it] < at_s).sample(&mut rng, each_s) {
            let for_s = f64::from(rng.random_range(1..=spells.longest_s.get()));
            ends_s[victim] = at_s + for_s;
            let spell = Fault {
                at_s,
                for_s: Some(for_s),
                who: Who::Listed(vec![victim as u16]),
                amount: Some(rng.random_range(amounts.clone())),
                ..whole.clone()
            };
            faults.push(toml::Value::try_from(spell).expect("a fault is a table"));
        }
    }
    Ok(faults)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::FaultPlan;

    const FILE: &str =
        "[[fault]]\nat_s = 2\nfor_s = 20\nkind = 'slow-cpu'\nwho = 'all'\namount = 80
        spells = { percent_each_s = 10, longest_s = 3, least_amount = 60 }";

    #[test]
    fn spells_move_about_and_never_overlap_at_one_host() {
        let faults = FaultPlan::parse_for(FILE, 30).unwrap().faults;
        assert_eq!(faults.len(), 20 * 3);
        assert!(BTreeSet::from_iter(faults.iter().map(|it| it.who.to_string())).len() > 20);
        for (place, fault) in faults.iter().enumerate() {
            assert!((60.0..=80.0).contains(&fault.amount.unwrap()));
            let mut earlier = faults[..place].iter().filter(|it| it.who == fault.who);
            assert!(earlier.all(|it| it.end().unwrap() < fault.start()));
        }
    }

    #[test]
    fn spells_that_cannot_be_drawn_are_refused() {
        for (sound, wrong) in [
            ("'all'", "[0]"),
            ("for_s = 20", "for_s = 1e8"),
            ("amount = 80", "amount = 50"),
            ("amount = 80", "amount = inf"),
            ("amount = 60", "amount = nan"),
            ("each_s = 10", "each_s = 101"),
            ("longest_s = 3", "longest_s = 0"),
        ] {
            assert!(FaultPlan::parse_for(&FILE.replace(sound, wrong), 4).is_err(), "{wrong}");
        }
    }
}
