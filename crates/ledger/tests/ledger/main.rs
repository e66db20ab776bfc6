//! The rules of `docs/ledger.md`, tested through the ledger's public interface.

mod books;
mod governance;
mod model;
mod orders;
mod replay;
mod rules;
mod snapshots;
mod tentative;
