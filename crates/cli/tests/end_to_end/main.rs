//! The shipped binary, as its users meet it: real processes, sockets and disks.

mod access;
mod ceremony;
mod commands;
mod harness;
mod http;
mod localnet;
mod operator;
mod sdk;
