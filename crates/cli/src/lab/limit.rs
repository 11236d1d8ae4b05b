//! `quillmark limit`

use anyhow::{Context, Result, ensure};
use quillmark_bench::limit::{Client, LocalLimit, Server};
use std::{
    env,
    net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs},
    path::PathBuf,
    time::{Duration, Instant},
};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    part: Option<Part>,
    /// How many nodes to run on this machine
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// Quiet writes a second, on each node
    #[arg(long, default_value_t = 6_667, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    // Gains a probe that is loaded as a hot spot loads a node. Its effect was not measured by
    // itself. Off because quiet writes come in small batches. Turn it on for the one sender that
    // stands for the hot groups: journal/41-benchmark-workload.md.
    /// Hot writes a second, on the first node
    #[arg(long, default_value_t = 60_000)]
    hot: u32,
    /// How long to measure for
    #[arg(long, default_value = "15s", value_parser = crate::duration::parse)]
    duration: Duration,
    #[command(flatten)]
    disk: Disk,
}

/// For separate machines.
#[derive(clap::Subcommand)]
enum Part {
    /// Be one node. The traffic is plain and unauthenticated
    Serve {
        /// This node's position among the addresses, from 0
        index: usize,
        /// Every node, in the same order on each
        #[arg(value_name = "HOST:PORT", required = true, value_parser = resolve)]
        addresses: Vec<SocketAddr>,
        /// Stop after this long
        #[arg(long, default_value = "60s", value_parser = crate::duration::parse)]
        duration: Duration,
        /// Read and write the sockets at most once in this long, where packets are scarce
        #[arg(long, default_value = "0s", value_parser = crate::duration::parse)]
        interval: Duration,
        #[command(flatten)]
        disk: Disk,
    },
    /// Send writes to one node, and print their latency
    Ask {
        /// The address at which that node serves
        #[arg(value_name = "HOST:PORT", value_parser = resolve)]
        leader: SocketAddr,
        /// Writes a second
        #[arg(long, default_value_t = 6_667, value_parser = clap::value_parser!(u32).range(1..))]
        rate: u32,
        /// Send in larger batches, as a hot spot's client does
        #[arg(long)]
        hot: bool,
        /// How long to measure for
        #[arg(long, default_value = "15s", value_parser = crate::duration::parse)]
        duration: Duration,
    },
}

#[derive(clap::Args)]
struct Disk {
    /// Keep the logs here [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Add this to every sync
    #[arg(long, default_value = "1ms", value_parser = crate::duration::parse)]
    inject_fsync_delay: Duration,
}

pub(crate) fn run(Arguments { part, nodes, rate, hot, duration, disk }: Arguments) -> Result<()> {
    match part {
        None => {
            let limit = LocalLimit {
                nodes,
                quiet_per_second: f64::from(rate) * nodes as f64,
                hot_per_second: hot.into(),
                sync_delay: disk.inject_fsync_delay,
                duration,
            };
            println!("{}", limit.measure(&disk.directory())?);
        }
        Some(Part::Serve { index, addresses, duration, interval, disk }) => {
            serve(index, &addresses, duration, interval, &disk)?;
        }
        Some(Part::Ask { leader, rate, hot, duration }) => {
            let client = Client { leader, per_second: rate.into(), is_quiet: !hot, duration };
            println!("{}", client.run()?);
        }
    }
    Ok(())
}

fn serve(
    index: usize,
    addresses: &[SocketAddr],
    duration: Duration,
    interval: Duration,
    disk: &Disk,
) -> Result<()> {
    ensure!(index < addresses.len(), "there is no address {index}");
    let mut own = addresses[index];
    if !own.ip().is_loopback() {
        // A machine's name may stand for an address that is not on any of its interfaces.
        own.set_ip(Ipv4Addr::UNSPECIFIED.into());
    }
    let listener = TcpListener::bind(own).with_context(|| format!("cannot listen on {own}"))?;
    let server =
        Server::open(index, listener, addresses, &disk.directory(), disk.inject_fsync_delay)?;
    let (began, cpu_before) = (Instant::now(), quillmark_bench::process_cpu());
    let led = server.run(interval, || began.elapsed() >= duration)?;
    let cpu_micros = (quillmark_bench::process_cpu() - cpu_before).as_micros() as u64;
    println!("led {led} writes, with {} µs of CPU for each", cpu_micros / led.max(1));
    Ok(())
}

impl Disk {
    fn directory(&self) -> PathBuf {
        self.data.clone().unwrap_or_else(env::temp_dir)
    }
}

fn resolve(name: &str) -> Result<SocketAddr> {
    name.to_socket_addrs()?.find(SocketAddr::is_ipv4).context("it has no IPv4 address")
}
