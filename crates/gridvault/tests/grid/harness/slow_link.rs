//! A slow link in front of one gateway.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use super::Grid;

/// One direction of the link, which all its connections share.
struct Wire {
    bytes_per_second: u64,
    free_at: Mutex<Instant>,
    carried: Arc<AtomicU64>,
}

impl Wire {
    fn relay(&self, mut from: TcpStream, mut to: TcpStream) {
        let mut packet = vec![0; (self.bytes_per_second / 50) as usize];
        while let Ok(length @ 1..) = from.read(&mut packet) {
            let mut free_at = self.free_at.lock().unwrap();
            *free_at = Instant::now().max(*free_at) + Duration::from_secs(length as u64) / self.bytes_per_second as u32;
            let wait = free_at.saturating_duration_since(Instant::now());
            drop(free_at);
            thread::sleep(wait);
            self.carried.fetch_add(length as u64, Relaxed);
            if to.write_all(&packet[..length]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    }
}

impl Grid {
    /// Writes `grid/far.toml`, for a client behind such a link. Returns the count of the bytes that cross it.
    pub fn slow_link(&self, bytes_per_second: u64) -> Arc<AtomicU64> {
        let (listener, gateway) = (TcpListener::bind("127.0.23.82:0").unwrap(), self.endpoint());
        let mut config: toml::Table = fs::read_to_string(self.path("grid/client.toml")).unwrap().parse().unwrap();
        config.insert("gateways".into(), vec![listener.local_addr().unwrap().to_string()].into());
        config.insert("discover".into(), false.into());
        fs::write(self.path("grid/far.toml"), config.to_string()).unwrap();

        let carried = Arc::<AtomicU64>::default();
        let wire = || Arc::new(Wire { bytes_per_second, free_at: Instant::now().into(), carried: carried.clone() });
        let (up, down) = (wire(), wire());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&gateway) else { continue };
                for (wire, from, to) in [(up.clone(), &near, &far), (down.clone(), &far, &near)] {
                    let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || wire.relay(from, to));
                }
            }
        });
        carried
    }
}
