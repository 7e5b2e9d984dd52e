//! A hostile client with genuine receipts, at a real grid. Whatever it asks, an honest one must not notice.

use std::{sync::Arc, time::Duration};

use arbitrary::{Arbitrary, Unstructured};
use bytes::Bytes;
use gridvault_api::{
    AdminCommand, AdminReply, Amendment, AuditEventId, Condition, Deletion, Gateway, Grant, Health, Key, ListRequest,
    NewBlock, NewToken, Pace, QueryIntent, RequestId, Result, Retention, Role, RootRequest, Serial, Until, Version,
};
use gridvault_block::{Address, Codec, Compressed, Epoch, Receipt, Salt};
use gridvault_protocol::map::Settings;
use tokio::time::sleep;

use crate::{
    grid::{Grid, Machine, TOKEN_KEY, node_name, settings, simulate},
    input::extreme,
};

/// Half of them are small, and half extreme.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Number(u8);

impl Number {
    fn get(self) -> u64 {
        if self.0 < 128 { u64::from(self.0 % 8) } else { extreme(self.0) }
    }

    /// For lengths and counts: around their limits.
    fn count(self) -> usize {
        if self.0 < 240 {
            usize::from(self.0 % 8)
        } else {
            [1000, 1024, 1025, 2048, 4096, 4097, 8192, 8193][usize::from(self.0 % 8)]
        }
    }
}

/// One of the receipts that it has been given, the latest first.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Held(u8);

#[derive(Arbitrary, Debug)]
enum Call {
    Write {
        children: Vec<(Held, Number)>,
        data: (u8, Number),
        copies: Number,
    },
    Miscompress {
        zstd: bool,
        data_bytes: Number,
        bytes: Vec<u8>,
    },
    /// Points at one block again and again, level upon level, until the grid refuses.
    Tower {
        base: Held,
        fan_out: u8,
        levels: u8,
    },
    Forge {
        of: Held,
        epoch: Number,
        height: u8,
        bytes: Number,
    },
    Query(Held, Number),
    Read(Held, Number),
    Renew(Held, Number),
    Postpone(Number),
    Root {
        id: u8,
        epoch: Number,
        key: u8,
        retain: Option<(Held, Number)>,
        delete: Option<(bool, Number)>,
    },
    /// The same tree under several keys.
    Roots(Held, u8),
    LookUp(u8, Option<Number>),
    List {
        prefix: String,
        all_versions: bool,
        partial: bool,
        after: Option<(u8, Number)>,
        limit: Number,
    },
    Collect(bool),
    Scrub,
    Budget(Number),
    Preview(Number, Vec<u8>),
    Remove {
        node: u8,
        forget: bool,
    },
    Wait(u8),
    Announce(u8, Number),
    Lock {
        key: u8,
        version: Number,
        until: (bool, Number),
    },
    Amend {
        key: u8,
        version: Number,
        metadata: Number,
        held_until: Number,
    },
    /// With `bear`, the later calls are made under it.
    Token {
        name: u8,
        role: u8,
        confined: bool,
        longest_lock: Option<Number>,
        room: Option<Number>,
        bear: bool,
    },
    Revoke(u8, Option<Number>),
    ReadLog(Number, Number),
    /// Shows these blocks with a receipt, the first of them with a lie about the size of its first child.
    Derive {
        of: Held,
        blocks: Vec<(Held, Number)>,
        lie: Option<Number>,
    },
}

fn key(number: u8) -> Key {
    let key = if number < 250 { format!("k{}", number % 16) } else { "\u{10ffff}".repeat(512) };
    key.parse().unwrap()
}

struct Enemy<'a> {
    machine: &'a Machine,
    gateway: Arc<dyn Gateway>,
    receipts: Vec<Receipt>,
}

impl Enemy<'_> {
    fn held(&self, Held(back): Held) -> Receipt {
        self.receipts[self.receipts.len() - 1 - usize::from(back) % self.receipts.len()]
    }

    async fn write(&mut self, children: Vec<Receipt>, compressed: Compressed, copies: usize) -> Result<()> {
        let described: Vec<_> = children.iter().map(Receipt::child).collect();
        let address = Address::of(Salt::default(), &described, &compressed.decompress().unwrap_or_default());
        let block = NewBlock { address, children, compressed };
        let copies = copies.min(1 + (5 << 20) / block.weight());
        self.receipts.extend(self.gateway.write(vec![block; copies], Pace::Prompt).await?.pop());
        Ok(())
    }

    async fn call(&mut self, call: Call) -> Result<()> {
        let gateway = self.gateway.clone();
        match call {
            Call::Write { children, data: (byte, length), copies } => {
                let children = children.iter().take(3).flat_map(|(held, times)| vec![self.held(*held); times.count()]);
                let compressed = Compressed::new(&vec![byte; length.count() * length.count() / 16].into());
                self.write(children.collect(), compressed, copies.count().min(8)).await?;
            }
            Call::Miscompress { zstd, data_bytes, bytes } => {
                let codec = if zstd { Codec::Zstd } else { Codec::Raw };
                self.write(
                    Vec::new(),
                    Compressed { codec, data_bytes: data_bytes.get() as u32, bytes: bytes.into() },
                    1,
                )
                .await?;
            }
            Call::Tower { mut base, fan_out, levels } => {
                for _ in 0..levels % 40 {
                    self.write(vec![self.held(base); 1 << (fan_out % 5)], Compressed::raw(Bytes::new()), 1).await?;
                    base = Held(0);
                }
            }
            Call::Forge { of, epoch, height, bytes } => {
                let mut forged = self.held(of);
                (forged.epoch.0, forged.subtree.height.0, forged.subtree.bytes) = (epoch.get(), height, bytes.get());
                assert!(gateway.renew(vec![forged]).await.is_err() || self.is_genuine(&forged));
                self.write(vec![forged; 2], Compressed::raw(Bytes::new()), 1).await?;
            }
            Call::Query(held, times) => {
                drop(gateway.query(vec![self.held(held).address; times.count()], QueryIntent::Find).await?)
            }
            Call::Read(held, times) => {
                let address = self.held(held).address;
                if let Some(block) = gateway.read(vec![address; times.count()], &|_| Ok(())).await?.pop() {
                    block.verify(Salt::default(), address).expect("P1: a read gives the right bytes");
                }
            }
            Call::Renew(held, times) => {
                self.receipts.extend(gateway.renew(vec![self.held(held); times.count()]).await?.pop())
            }
            Call::Derive { of, blocks, lie } => {
                let mut shown = Vec::new();
                for (held, times) in blocks.into_iter().take(3) {
                    let address = self.held(held).address;
                    let block =
                        gateway.read(vec![address], &|_| Ok(())).await?.remove(0).verify(Salt::default(), address)?;
                    shown.extend(vec![block.into_block(); times.count()]);
                }
                if let (Some(child), Some(lie)) = (shown.first_mut().and_then(|it| it.children.first_mut()), lie) {
                    child.subtree.bytes = lie.get();
                }
                let receipt = self.held(of);
                for derived in gateway.derive(receipt, shown).await?.into_iter().flatten().take(4) {
                    assert_eq!(derived.epoch, receipt.epoch, "R21");
                    assert!(self.receipts.iter().any(|held| held.child() == derived.child()), "R21: no such block");
                    self.receipts.push(derived);
                }
            }
            Call::Postpone(epoch) => drop(gateway.postpone(Epoch(epoch.get())).await?),
            Call::Root { id, epoch, key: name, retain, delete } => {
                let retain = retain.map(|(held, length)| Retention {
                    metadata: vec![0; length.count()].into(),
                    ..Retention::of(self.held(held))
                });
                let delete = delete.map(|(only, version)| {
                    (if only { Deletion::Only } else { Deletion::Through })(Version(version.get()))
                });
                let only_if = (id >= 128).then(|| Condition::still((id % 4 > 0).then_some(Version((id % 4).into()))));
                let until = Until::After(Duration::from_secs(epoch.get()));
                let action = match (retain, delete) {
                    (Some(retention), replaces) => {
                        Retention { replaces, lock: (id % 8 == 7).then_some(until), ..retention }.into()
                    }
                    (None, Some(deletion)) => deletion.into(),
                    (None, None) => gridvault_api::Action::Lock { version: Version(1), until },
                };
                let request = RootRequest {
                    only_if,
                    ..RootRequest::new(RequestId([id; 16]), Epoch(epoch.get()), key(name), action)
                };
                gateway.commit(Vec::new(), request, &|| true).await?;
            }
            Call::Roots(held, keys) => {
                let receipt = self.held(held);
                for key in (0..keys % 8).map(key) {
                    let retain = Retention::of(receipt);
                    gateway
                        .commit(
                            Vec::new(),
                            RootRequest::new(RequestId([keys; 16]), receipt.epoch, key, retain),
                            &|| true,
                        )
                        .await?;
                }
            }
            Call::LookUp(name, version) => {
                drop(gateway.look_up(key(name), version.map(|version| Version(version.get()))).await?)
            }
            Call::List { prefix, all_versions, partial, after, limit } => {
                let after = after.map(|(name, version)| (key(name), Version(version.get())));
                gateway
                    .list(ListRequest {
                        prefix,
                        all_versions,
                        partial,
                        after,
                        limit: limit.get() as u32,
                        after_domain: None,
                        last_known: partial != all_versions,
                        for_one_key: false,
                        ..ListRequest::default()
                    })
                    .await?;
            }
            Call::Collect(audit) => drop(gateway.execute(AdminCommand::Collect { audit }).await?),
            Call::Scrub => drop(gateway.execute(AdminCommand::Scrub).await?),
            Call::Budget(budget) => {
                drop(gateway.execute_with_ticket(AdminCommand::SetBudget { bytes_per_second: budget.get() }).await?)
            }
            Call::Preview(add, drain) => {
                let drain = drain.into_iter().map(|node| node_name(usize::from(node % 16))).collect();
                gateway.execute(AdminCommand::Preview { add: add.get() as u32, drain }).await?;
            }
            Call::Remove { node, forget } => {
                let node = node_name(usize::from(node % 16));
                gateway
                    .execute_with_ticket(if forget {
                        AdminCommand::Forget { node, accept_data_loss: true }
                    } else {
                        AdminCommand::Drain { node }
                    })
                    .await?;
            }
            Call::Wait(time) => sleep(Duration::from_millis(time.into())).await,
            Call::Announce(byte, times) => {
                drop(gateway.query(vec![Address([byte; 32]); times.count()], QueryIntent::Announce).await?)
            }
            Call::Lock { key: name, version, until: (at, time) } => {
                let until =
                    if at { Until::At { time_ms: time.get() } } else { Until::After(Duration::from_secs(time.get())) };
                let lock = gridvault_api::Action::Lock { version: Version(version.get()), until };
                gateway
                    .commit(
                        Vec::new(),
                        RootRequest::new(RequestId([time.0; 16]), self.held(Held(0)).epoch, key(name), lock),
                        &|| true,
                    )
                    .await?;
            }
            Call::Amend { key: name, version, metadata, held_until } => {
                let amend = Amendment {
                    version: Version(version.get()),
                    was_held_until_ms: None,
                    was: Bytes::new(),
                    annotation: vec![0; metadata.count()].into(),
                    held_until_ms: held_until.get(),
                    is_copied: held_until.0 % 2 == 0,
                    disowns: held_until.0 % 3 == 0,
                    vouches: held_until.0 % 5 == 0,
                };
                gateway
                    .commit(
                        Vec::new(),
                        RootRequest::new(RequestId([held_until.0; 16]), self.held(Held(0)).epoch, key(name), amend),
                        &|| true,
                    )
                    .await?;
            }
            Call::Token { name, role, confined, longest_lock, room, bear } => {
                let token = NewToken {
                    request: name.into(),
                    name: format!("t{}", name % 4),
                    role: [Role::Read, Role::Append, Role::Write, Role::Admin][usize::from(role % 4)],
                    prefix: if confined { "k1".into() } else { String::new() },
                    domain: (role >= 192).then(|| "d".into()),
                    longest_lock: longest_lock.map(|seconds| Duration::from_secs(seconds.get())),
                    room_bytes: room.map(Number::get),
                };
                if let AdminReply::Token(token) = gateway.execute(AdminCommand::CreateToken(token)).await?
                    && bear
                {
                    self.gateway = self.machine.gateway(TOKEN_KEY.verify(&token).expect("it is the grid's own"));
                }
            }
            Call::Revoke(name, serial) => {
                let serial = serial.map(|serial| Serial(serial.get() as u32));
                gateway.execute(AdminCommand::RevokeToken { name: format!("t{}", name % 4), serial }).await?;
            }
            Call::ReadLog(time, nonce) => {
                gateway
                    .execute(AdminCommand::ReadLog { after: AuditEventId { time_ms: time.get(), nonce: nonce.get() } })
                    .await?;
            }
        }
        Ok(())
    }

    /// The grid signs the same words in the same way, so a forgery may by chance be no forgery.
    fn is_genuine(&self, receipt: &Receipt) -> bool {
        self.receipts.contains(receipt)
    }
}

pub fn run(input: &[u8]) {
    let mut input = Unstructured::new(input);
    let calls = std::iter::from_fn(|| if input.is_empty() { None } else { Call::arbitrary(&mut input).ok() });
    let calls: Vec<_> = calls.take(24).collect();
    simulate(async |world| {
        let mut grid = Grid::start(world, 12, Settings { slots_per_node: 2, ..settings() }, Arc::new(|_| {})).await;
        // The enemy is an administrator, and so may revoke any token but this one.
        grid.client = crate::grid::client(world, grid.machines[0].gateway(Grant::authority()));
        let honest = grid.back_up("honest", 100).await.unwrap();
        let machine = &grid.machines[0];
        let mut enemy = Enemy { machine, gateway: machine.gateway(Grant::founder()), receipts: Vec::new() };
        enemy.write(Vec::new(), Compressed::raw(honest.clone().into()), 1).await.unwrap();
        for call in calls {
            _ = enemy.call(call).await;
        }

        let client = grid
            .client
            .with_options(gridvault_client::Options { timeout: Duration::from_secs(60), ..grid.client.options() });
        let bytes_per_second = settings().budget_bytes_per_second;
        client.execute(AdminCommand::SetBudget { bytes_per_second }).await.unwrap();
        let admin_reply = client.execute(AdminCommand::Collect { audit: true }).await.unwrap();
        let is_done = |status: &gridvault_api::Status| admin_reply.is_done(status) && status.health == Health::Healthy;
        let mut status = client.status().await.unwrap();
        for _ in 0..600 {
            if is_done(&status) {
                break;
            }
            sleep(Duration::from_millis(200)).await;
            status = client.status().await.unwrap();
        }
        assert!(
            is_done(&status) && !status.collection.audit_failed,
            "P3, P4: collection is stuck or wrong: {status:?}"
        );
        let roots = client.list_all("", true).await.unwrap();
        assert_eq!(status.logical_bytes, roots.iter().fold(0, |sum: u64, root| sum.saturating_add(root.bytes)));
        assert_eq!(grid.restore("honest").await.unwrap(), honest, "P2");
    });
}

pub use crate::input::noise as seeds;
