//! Quillmark as seen from outside: real processes, sockets and disks, driven only through the
//! command line and the gRPC API.

mod absence;
mod addresses;
mod backup;
mod backup_faults;
mod backup_security;
mod changes;
mod commands;
mod custody;
mod degraded;
mod descriptors;
mod disputes;
mod examples;
mod exit_codes;
mod formats;
mod full_disk;
mod harness;
mod health;
mod init;
mod ledger;
mod listing;
mod membership;
mod monitoring;
mod moves;
mod python;
mod python_client;
mod recovery;
mod removal;
mod restore_faults;
mod resumption;
mod revival;
mod scrub;
mod security;
mod shutdown;
mod startup;
mod transfers;
