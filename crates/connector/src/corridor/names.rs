//! The wallets that an order's texts name. A BIC may have left the directory since its key was paid, so
//! only the key's first order can show whether the call is a repeat or a mistake.

use std::sync::Arc;

use tidewater_protocol::{Action, AddressError, Transfer, WalletId};

use super::{Bic, Directory};
use crate::Payee;

/// It stands for a BIC that the directory lacks. No order with it is signed.
const UNLISTED: WalletId = WalletId([0; 32]);

pub(crate) struct Names {
    directory: Arc<Directory>,
    /// Why the order cannot be paid now, if a BIC is not listed.
    pub fault: Option<String>,
}

impl Names {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, fault: None }
    }

    pub fn payee(&mut self, text: &str) -> Result<Payee, String> {
        match Bic::try_from(text.to_owned()) {
            Ok(bic) => {
                let firm = self.directory.named(&bic).map_err(|why| self.fault.get_or_insert(why));
                Ok(Payee::of(firm.map_or(UNLISTED, |it| it.wallet), &[]))
            }
            Err(why) if !text.to_ascii_lowercase().starts_with("tw1") => {
                Err(format!("{}, and {why}", AddressError::Shape))
            }
            Err(_) => text.parse(),
        }
    }

    pub fn wallet(&mut self, text: &str) -> Result<WalletId, String> {
        let named = Some(self.payee(text)?).filter(|it| !it.has_customer());
        named.map(|it| it.wallet).ok_or_else(|| "only a payee has a customer's number".into())
    }
}

impl Directory {
    /// Takes each unlisted BIC for the wallet in its place in the key's `first` order, and says whether
    /// all fit. That wallet must have left the directory, and have signed as a firm does, or be the resolver.
    pub(crate) fn recall(&self, action: &mut Action, first: &Transfer) -> bool {
        let (legs, firsts, resolver) = match (action, first.action()) {
            (_, Ok(Action::Note)) => return true,
            (Action::Pay { legs }, Ok(Action::Pay { legs: firsts })) => (legs, firsts, None),
            (Action::Hold { terms }, Ok(Action::Hold { terms: then })) => {
                (&mut terms.legs, then.legs, Some((&mut terms.resolver, then.resolver, true)))
            }
            _ => return false,
        };
        let parties = legs.iter_mut().zip(firsts).flat_map(|(leg, then)| {
            [(&mut leg.from, then.from), (&mut leg.to, then.to)]
                .map(|(now, then)| (now, then, first.signers().any(|it| it.wallet == then)))
        });
        parties.chain(resolver).filter(|it| *it.0 == UNLISTED).all(|(now, then, was_firm)| {
            *now = then;
            was_firm && self.owner(then).is_none()
        })
    }
}
