//! The floor under a write's latency on a given network: its four hops and one sync, and no more.
//!
//!     bare_path serve PORT FILE
//!     bare_path ask SECONDS PER_SECOND LEADER FOLLOWER FOLLOWER
//!
//! The leader passes each datagram to both followers, which sync it to `FILE` and send it back the
//! same way. The first answer counts. Each is sent beside a plain round trip to the leader.
//! `ask` prints a line for each: the Unix second, then both times in microseconds, or `lost`.

use std::{
    env,
    error::Error,
    fs::File,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs, UdpSocket},
    os::unix::fs::FileExt,
    sync::mpsc,
    thread,
    time::{Duration, Instant, SystemTime},
};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;
/// A hop, a number, and three addresses, padded to the size of a posting.
type Datagram = [u8; 300];

const ROUND_TRIP: u8 = 0;
const TO_LEADER: u8 = 1;
const TO_FOLLOWER: u8 = 2;
const FROM_FOLLOWER: u8 = 3;
const CLIENT: usize = 8;
const FOLLOWERS: [usize; 2] = [16, 24];
const DEADLINE: Duration = Duration::from_secs(1);

fn main() -> Outcome {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["serve", port, file] => serve(port.parse()?, File::create(file)?),
        ["ask", seconds, rate, leader, first, second] => {
            let followers = [resolve(first)?, resolve(second)?];
            ask(seconds.parse()?, rate.parse()?, resolve(leader)?, followers)
        }
        _ => Err("expected `serve PORT FILE` or `ask SECONDS RATE LEADER FIRST SECOND`".into()),
    }
}

fn serve(port: u16, file: File) -> Outcome {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))?;
    let (to_disk, waiting) = mpsc::sync_channel::<(Datagram, SocketAddr)>(1024);
    let replies = socket.try_clone()?;
    thread::spawn(move || {
        while let Ok(first) = waiting.recv() {
            let batch: Vec<_> = [first].into_iter().chain(waiting.try_iter()).collect();
            file.write_all_at(&first.0, 0).and_then(|()| file.sync_data()).expect("a sound disk");
            batch.iter().for_each(|(datagram, to)| _ = replies.send_to(datagram, to));
        }
    });
    let mut datagram: Datagram = [0; _];
    loop {
        let (_, from) = socket.recv_from(&mut datagram)?;
        match (datagram[0], from) {
            (TO_LEADER, SocketAddr::V4(client)) => {
                datagram[0] = TO_FOLLOWER;
                write_address(&mut datagram, CLIENT, client);
                for place in FOLLOWERS {
                    _ = socket.send_to(&datagram, read_address(&datagram, place));
                }
            }
            (TO_FOLLOWER, _) => {
                datagram[0] = FROM_FOLLOWER;
                _ = to_disk.try_send((datagram, from));
            }
            (FROM_FOLLOWER, _) => _ = socket.send_to(&datagram, read_address(&datagram, CLIENT)),
            _ => _ = socket.send_to(&datagram, from),
        }
    }
}

fn ask(seconds: u32, rate: u32, leader: SocketAddrV4, followers: [SocketAddrV4; 2]) -> Outcome {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.set_read_timeout(Some(DEADLINE))?;
    let (began, wall, count) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?, seconds * rate);
    let offset = move |number: u32| Duration::from_secs(number.into()) / rate;
    let requests = socket.try_clone()?;
    thread::spawn(move || {
        let mut datagram: Datagram = [0; _];
        for (place, follower) in FOLLOWERS.into_iter().zip(followers) {
            write_address(&mut datagram, place, follower);
        }
        for number in 0..count {
            thread::sleep(offset(number).saturating_sub(began.elapsed()));
            datagram[4..8].copy_from_slice(&number.to_le_bytes());
            for hop in [TO_LEADER, ROUND_TRIP] {
                datagram[0] = hop;
                _ = requests.send_to(&datagram, leader);
            }
        }
    });

    let mut times = vec![[None; 2]; count as usize];
    let mut datagram: Datagram = [0; _];
    while began.elapsed() < offset(count) + DEADLINE {
        let Ok(_) = socket.recv(&mut datagram) else { continue };
        let number = u32::from_le_bytes(datagram[4..8].try_into()?);
        let Some(both) = times.get_mut(number as usize) else { continue };
        let taken = began.elapsed().saturating_sub(offset(number));
        both[usize::from(datagram[0] == ROUND_TRIP)].get_or_insert(taken.as_micros());
    }
    for (number, both) in (0..).zip(times) {
        let [path, trip] = both.map(|time| time.map_or("lost".into(), |time| time.to_string()));
        println!("{} {path} {trip}", (wall + offset(number)).as_secs());
    }
    Ok(())
}

fn resolve(name: &str) -> Outcome<SocketAddrV4> {
    match name.to_socket_addrs()?.find(SocketAddr::is_ipv4) {
        Some(SocketAddr::V4(address)) => Ok(address),
        _ => Err(format!("{name} has no IPv4 address").into()),
    }
}

fn write_address(datagram: &mut Datagram, place: usize, address: SocketAddrV4) {
    datagram[place..place + 4].copy_from_slice(&address.ip().octets());
    datagram[place + 4..place + 6].copy_from_slice(&address.port().to_le_bytes());
}

fn read_address(datagram: &Datagram, place: usize) -> SocketAddrV4 {
    let host: [u8; 4] = std::array::from_fn(|index| datagram[place + index]);
    SocketAddrV4::new(host.into(), u16::from_le_bytes([datagram[place + 4], datagram[place + 5]]))
}
