//! Refuses an unpaid row that could be an earlier payment under another spelling of its reference.
//!
//! A payee cannot be respelled. So each unpaid row is compared with all that the wallet has ever paid
//! its payee under references that are gone from the file, and must be told apart from every one.
//! Nor can an amount be respelled, so it takes more to tell two payments apart if they have the same.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::anyhow;
use tidewater_connector::{Debit, Payee, Payer};
use tidewater_protocol::{Digest, Leg, Outcome, Reference, TransferId, codec};
use tidewater_sheet::dates::{AnyDates, Counters};
use tidewater_sheet::respelling::{References, could_be_long, is_label, parts};
use tidewater_sheet::{Row, report};

/// The texts that the outbox has kept.
pub type Spellings = HashMap<Reference, String>;

/// What `--new` says: nothing, or the code that a refusal has shown.
pub type Word<'a> = Option<Option<&'a str>>;

type Gone<'a> = HashMap<TransferId, (Debit, Option<&'a str>)>;

/// The references of some payments to one payee.
#[derive(Default)]
struct Texts<'a> {
    all: References<'a>,
    by_leg: HashMap<Leg, AnyDates<'a>>,
}

impl<'a> Texts<'a> {
    fn insert(&mut self, text: &'a str, leg: Leg) {
        self.all.insert(text);
        self.by_leg.entry(leg).or_default().insert(text);
    }

    fn like(&self, Row { reference, leg, .. }: &'a Row, counters: &Counters) -> Option<&'a str> {
        self.all.like(reference).or_else(|| self.by_leg.get(leg)?.like(reference, counters))
    }
}

/// What a payee has been paid.
#[derive(Default)]
struct Paid<'a> {
    gone: Texts<'a>,
    /// Rows of this file that this outbox has paid. It knows which others have been added since.
    kept: Texts<'a>,
    /// One of another outbox, of whose reference only a hash is known.
    hidden: Option<TransferId>,
    /// All of those.
    hidden_legs: HashMap<Leg, TransferId>,
    /// The same of this outbox, from a release that kept the texts of only numbers and dates.
    hidden_text: Option<TransferId>,
}

impl Paid<'_> {
    /// A payment whose reference is not known, and could be this row's.
    fn hidden_like(&self, Row { reference, leg, .. }: &Row) -> Option<TransferId> {
        let text = self.hidden_text.filter(|_| reference.contains(|it: char| !it.is_ascii_digit()));
        let any = self.hidden.or(text).filter(|_| !is_label(reference));
        self.hidden_legs.get(leg).copied().or(any).filter(|_| could_be_long(reference))
    }
}

/// Names the file by its references, in any order.
pub fn name_of(rows: &[Row]) -> Digest {
    let references = BTreeSet::from_iter(rows.iter().map(|it| it.instruction.reference.0));
    Digest::sha256(&codec::encode(&references))
}

/// Fails if one of the `unpaid` rows is in doubt, unless the user has given their word.
pub async fn check(
    rows: &[Row],
    unpaid: &[&Row],
    word: Word<'_>,
    payer: &Payer,
    spellings: &Spellings,
) -> anyhow::Result<()> {
    let Some(wallet) = unpaid.first().map(|it| it.leg.from) else { return Ok(()) };
    let (debits, _) = payer.debits(wallet, Reference([0; 16])..=Reference([0xff; 16])).await?;
    let present = HashMap::<_, _>::from_iter(rows.iter().map(|it| (it.instruction.reference, it)));
    let mut paid = HashMap::<_, _>::from_iter(unpaid.iter().map(|it| (it.payee(), None)));
    let (gone, counters) = gone_like(rows, &debits, &present, spellings);

    // The code covers no payment that is made after it was shown, and outlasts a run that is killed.
    let (legs, mut covered) = (HashSet::<_>::from_iter(rows.iter().map(|it| it.leg)), Vec::new());
    let payees = HashSet::<_>::from_iter(legs.iter().map(|it| it.to));
    let transfers = payer.transfers(&Vec::from_iter(gone.values().map(|it| it.0))).await?;
    for (transfer, _) in transfers.iter().filter(|it| it.1 == Outcome::Applied) {
        let (id, (debit, text)) = (transfer.id(), gone[&transfer.id()]);
        for leg in transfer.action()?.legs().into_iter().filter(|it| it.from == wallet) {
            if text.map_or(legs.contains(&leg), |_| payees.contains(&leg.to)) {
                covered.push(id);
            }
            let Some(paid) = paid.get_mut(&Payee::of(leg.to, transfer.memo())) else { continue };
            let paid: &mut Box<Paid> = paid.get_or_insert_default();
            match text {
                Some(text) => paid.gone.insert(text, leg),
                None if debit.is_own => paid.hidden_text = Some(id),
                None => {
                    paid.hidden = Some(id);
                    paid.hidden_legs.insert(leg, id);
                }
            }
        }
    }
    for row in debits.iter().filter(|it| it.is_own).filter_map(|it| present.get(&it.reference)) {
        if let Some(paid) = paid.get_mut(&row.payee()) {
            paid.get_or_insert_default().kept.insert(&row.reference, row.leg);
        }
    }
    let code = hex::encode(&Digest::sha256(&codec::encode(&(name_of(rows), covered))).0[..4]);
    if word == Some(Some(&code)) {
        return Ok(());
    }

    let (twins, mut needs_code) = (twins(rows), false);
    let doubt = |row: &&Row| {
        let Row { line, reference, instruction, .. } = row;
        let paid = paid[&row.payee()].as_deref();
        let is_added = !spellings.contains_key(&instruction.reference);
        let earlier = paid.and_then(|it| {
            it.gone
                .like(row, &counters)
                .or_else(|| it.kept.like(row, &counters).filter(|_| is_added))
        });
        let why = match (earlier, twins.get(line)) {
            (Some(it), _) => format!("{it}, which this payee has been paid"),
            (_, Some(it)) => format!("{} of row {}", it.reference, it.line),
            _ => {
                let id = paid.filter(|_| word != Some(None))?.hidden_like(row)?;
                let why = format!(
                    "transfer {id} has paid this payee under a long reference that this outbox has \
                     not seen, and that may have become {reference}"
                );
                return Some((*line, why));
            }
        };
        needs_code = true;
        Some((*line, format!("the reference {reference} could be {why}")))
    };
    report(unpaid.iter().filter_map(doubt).collect()).map_err(|faults| {
        let option = if needs_code { format!("--new={code}") } else { "--new".into() };
        anyhow!(
            "{faults}\nIf a spreadsheet has changed the references, restore them, and format that \
             column as text.\nIf every unpaid row is a new payment, add {option}"
        )
    })
}

/// The debits that some row could be, if it had their payee, each with its text if that is known.
/// Only these need to be fetched.
fn gone_like<'a>(
    rows: &'a [Row],
    debits: &'a [Debit],
    present: &HashMap<Reference, &Row>,
    spellings: &'a Spellings,
) -> (Gone<'a>, Counters) {
    let (mut all, mut dates, mut counters) = <(References, AnyDates, Counters)>::default();
    for Row { reference, .. } in rows {
        all.insert(reference);
        dates.insert(reference);
        counters.insert(reference);
    }
    let may_be_long = rows.iter().any(|it| could_be_long(&it.reference));
    let gone = debits.iter().filter(|it| !present.contains_key(&it.reference));
    let like = gone.filter_map(|debit| {
        let text = spellings.get(&debit.reference).map(|it| &**it).or(text_in(&debit.reference));
        // What no outbox has paid has a random reference.
        let has_text = debit.id.deadline().payer_count().is_some();
        text.into_iter().for_each(|it| counters.insert(it));
        let is_like =
            text.map_or(has_text && may_be_long, |it| all.like(it).is_some() || dates.may_have(it));
        is_like.then_some((debit.id, (*debit, text)))
    });
    (like.collect(), counters)
}

/// For the line of each row such as `123`, another row such as `000123` with the same payee.
fn twins(rows: &[Row]) -> HashMap<usize, &Row> {
    let (mut seen, mut twins) = (HashMap::new(), HashMap::new());
    for row in rows {
        if let Some(other) = seen.insert((row.payee(), parts(&row.reference)), row) {
            twins.extend([(row.line, other), (other.line, row)]);
        }
    }
    twins
}

fn text_in(reference: &Reference) -> Option<&str> {
    let text = str::from_utf8(&reference.0).ok()?.trim_end_matches('\0');
    (Reference::from_text(text) == Some(*reference)).then_some(text)
}
