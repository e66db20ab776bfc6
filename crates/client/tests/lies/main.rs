//! The SDK against validators that say what a test tells them to. Each lie is tried next to the
//! truth that it was made from, so that a test cannot pass by refusing everything.

mod accounts;
mod books;
mod epochs;
mod formulas;
mod pace;
mod pressure;
mod receipts;
mod records;
mod script;
mod slowness;
mod time;
