//! Implements the generated gRPC services by calling a gateway.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream::BoxStream};
use gridvault_api::{AdmitOutcome, Answer, Error, Gateway, Pace, QueryIntent, ReadIntent, Version, WriteIntent};
use gridvault_block::Epoch;
use tonic::{Request, Response, Status};

use crate::{
    PULSE_EVERY,
    admission::Admitted,
    convert::{Wire, from_document, required, to_document},
    errors::to_status,
    intake::Intake,
    postponing::Postponing,
    proto::{blocks_server::Blocks, operator_server::Operator, *},
};

pub struct Services(pub Arc<dyn Gateway>, pub Postponing, pub Intake);

type Reply<T> = Result<Response<T>, Status>;

async fn reply<T>(answer: impl Future<Output = gridvault_api::Result<T>>) -> Reply<T> {
    answer.await.map(Response::new).map_err(to_status)
}

fn admit_reply(outcome: AdmitOutcome) -> AdmitReply {
    let turn = match outcome {
        AdmitOutcome::Granted => admit_reply::Turn::Granted,
        AdmitOutcome::Queued => admit_reply::Turn::Queued,
        AdmitOutcome::Stalled => admit_reply::Turn::Stalled,
    };
    AdmitReply { turn: turn.into() }
}

fn admission_of<T>(request: &Request<T>) -> Result<Arc<Admitted>, Status> {
    request.extensions().get().cloned().ok_or_else(|| Status::internal("the request has not been admitted"))
}

#[async_trait]
impl Blocks for Services {
    async fn hello(&self, request: Request<HelloRequest>) -> Reply<HelloReply> {
        let grid_info = self.0.hello().await.map_err(to_status)?;
        // Such a client would send its plain text before it was refused.
        if grid_info.requires_secret && !request.get_ref().knows_secrets {
            return Err(to_status(Error::Denied("this domain takes only sealed backups; upgrade this client".into())));
        }
        Ok(Response::new(grid_info.encode()))
    }

    async fn query(&self, request: Request<QueryRequest>) -> Reply<QueryReply> {
        reply(async {
            let QueryRequest { addresses, will_write, is_probe } = request.into_inner();
            let intent = match (will_write, is_probe) {
                (true, _) => QueryIntent::Announce,
                (false, true) => QueryIntent::Probe,
                (false, false) => QueryIntent::Find,
            };
            let answers = self.0.query(Wire::decode(addresses)?, intent).await?;
            let encode = |answer: Answer| query_reply::Answer {
                receipt: answer.receipt().copied().encode(),
                expected: answer == Answer::Expected,
                stalled: answer == Answer::Stalled,
            };
            let answers = answers.into_iter().map(encode).collect();
            Ok(QueryReply { answers })
        })
        .await
    }

    async fn admit(&self, request: Request<AdmitRequest>) -> Reply<AdmitReply> {
        let AdmitRequest { stream, addresses, cost } = request.into_inner();
        reply(async {
            let intent = WriteIntent { stream, addresses: Wire::decode(addresses)?, cost: cost as usize };
            self.0.admit(intent).await.map(admit_reply)
        })
        .await
    }

    async fn write(&self, request: Request<WriteRequest>) -> Reply<WriteReply> {
        let WriteRequest { blocks, bulk } = request.into_inner();
        let pace = if bulk { Pace::Bulk } else { Pace::Prompt };
        reply(async { Ok(WriteReply { receipts: self.0.write(Wire::decode(blocks)?, pace).await?.encode() }) }).await
    }

    async fn renew(&self, request: Request<RenewRequest>) -> Reply<RenewReply> {
        let receipts = Wire::decode(request.into_inner().receipts);
        reply(async { Ok(RenewReply { receipts: self.0.renew(receipts?).await?.encode() }) }).await
    }

    async fn derive(&self, request: Request<DeriveRequest>) -> Reply<DeriveReply> {
        let DeriveRequest { receipt, blocks } = request.into_inner();
        reply(async {
            let derived = self.0.derive(required(receipt, "a receipt")?, Wire::decode(blocks)?).await?;
            let macs: Vec<u8> = derived.iter().flatten().flat_map(|receipt| receipt.mac).collect();
            Ok(DeriveReply { declined: derived.is_none(), macs: macs.into() })
        })
        .await
    }

    async fn postpone(&self, request: Request<PostponeRequest>) -> Reply<PostponeReply> {
        let (oldest, span) = (Epoch(request.get_ref().oldest), request.get_ref().span());
        reply(async {
            if span == postpone_request::Span::Withdrawn {
                self.1.cancel(oldest);
                return Ok(PostponeReply { epoch: self.0.hello().await?.epoch.0 });
            }
            let epoch = match self.0.postpone(oldest).await {
                // A simple caller would go from gateway to gateway for as long as no coordinator is active.
                Err(error) if error == Error::unheard() && span == postpone_request::Span::Brief => {
                    self.0.hello().await?.epoch
                }
                epoch => epoch?,
            };
            // Only two epochs qualify at a time, which bounds a caller's tasks.
            if span == postpone_request::Span::UntilWithdrawn && oldest <= epoch && epoch.honours(oldest) {
                let intake = self.2.clone();
                self.1.repeat(oldest, self.0.clone(), move || intake.bytes());
            }
            Ok(PostponeReply { epoch: epoch.0 })
        })
        .await
    }

    async fn admit_read(&self, request: Request<AdmitReadRequest>) -> Reply<AdmitReply> {
        let AdmitReadRequest { stream, first, blocks } = request.into_inner();
        reply(async {
            let intent = ReadIntent { stream, first: Wire::decode(first)?, blocks: blocks as usize };
            self.0.admit_read(intent).await.map(admit_reply)
        })
        .await
    }

    async fn reads_are_moving(&self, _: Request<ReadsAreMovingRequest>) -> Reply<ReadsAreMovingReply> {
        reply(async { Ok(ReadsAreMovingReply { moving: self.0.reads_are_moving().await? }) }).await
    }

    async fn read(&self, request: Request<ReadRequest>) -> Reply<ReadReply> {
        let admitted = admission_of(&request)?;
        let (ReadRequest { addresses, reads_packed }, reserve) =
            (request.into_inner(), |bytes| admitted.reserve(bytes));
        reply(async {
            let blocks = self.0.read(Wire::decode(addresses)?, &reserve).await?;
            // Such a caller would call a sound backup broken, and its user might then delete it.
            if !reads_packed && blocks.iter().any(gridvault_api::StoredBlock::shows_a_packed_leaf) {
                return Err(Error::Invalid(
                    "this backup is sealed or has deltas; upgrade this client to read it".into(),
                ));
            }
            Ok(ReadReply { blocks: blocks.encode() })
        })
        .await
    }

    async fn write_root(&self, request: Request<WriteRootRequest>) -> Reply<WriteRootReply> {
        let admitted = admission_of(&request)?;
        let (request, is_awaited) = (Wire::decode(request.into_inner()), || admitted.is_awaited());
        reply(async { Ok(WriteRootReply { root: self.0.commit(Vec::new(), request?, &is_awaited).await?.encode() }) })
            .await
    }

    async fn commit(&self, request: Request<CommitRequest>) -> Reply<WriteRootReply> {
        let admitted = admission_of(&request)?;
        let (CommitRequest { blocks, root }, is_awaited) = (request.into_inner(), || admitted.is_awaited());
        reply(async {
            let root = self.0.commit(Wire::decode(blocks)?, required(root, "a root")?, &is_awaited).await?;
            Ok(WriteRootReply { root: root.encode() })
        })
        .await
    }

    async fn check(&self, request: Request<CheckRequest>) -> Reply<CheckReply> {
        let admitted = admission_of(&request)?;
        let (tops, is_awaited) = (Wire::decode(request.into_inner().tops), || admitted.is_awaited());
        reply(async { self.0.check(tops?, &is_awaited).await.map(|()| CheckReply {}) }).await
    }

    async fn look_up(&self, request: Request<LookUpRequest>) -> Reply<Root> {
        let LookUpRequest { key, version } = request.into_inner();
        reply(async { Ok(self.0.look_up(key.try_into()?, version.map(Version)).await?.encode()) }).await
    }

    async fn bases(&self, request: Request<BasesRequest>) -> Reply<BasesReply> {
        let key = request.into_inner().key.try_into();
        reply(async {
            let (mut unfinished, roots): (Vec<_>, Vec<_>) =
                self.0.bases(key?).await?.into_iter().partition(|root| root.is_unfinished());
            Ok(BasesReply { roots: roots.encode(), unfinished: unfinished.pop().map(Wire::encode) })
        })
        .await
    }

    async fn list(&self, request: Request<ListRequest>) -> Reply<ListReply> {
        let request = request.into_inner();
        let goes_by_numbers = request.all_versions && !request.knows_behind;
        reply(async {
            let listing = self.0.list(Wire::decode(request)?).await?;
            // Such a caller's retention would keep the late copy, and delete the newest version.
            if let Some(late) = listing.roots.iter().find(|root| goes_by_numbers && root.behind.is_some()) {
                let why = "has a copy that is older than its number says; upgrade this client to list its versions";
                return Err(Error::Invalid(format!("{} {why}", late.key)));
            }
            Ok(listing.encode())
        })
        .await
    }

    async fn time(&self, request: Request<TimeRequest>) -> Reply<TimeReply> {
        let key = request.into_inner().key.try_into();
        reply(async { Ok(self.0.time(key?).await?.encode()) }).await
    }

    async fn ticket(&self, request: Request<TicketRequest>) -> Reply<TicketReply> {
        let key = request.into_inner().key.try_into();
        reply(async { Ok(TicketReply { ticket: self.0.ticket(key?).await?.0 }) }).await
    }

    async fn void_tickets(&self, _: Request<VoidTicketsRequest>) -> Reply<VoidTicketsReply> {
        reply(async { self.0.void_tickets().await.map(|()| VoidTicketsReply {}) }).await
    }

    type PulseStream = BoxStream<'static, Result<PulseReply, Status>>;

    async fn pulse(&self, request: Request<PulseRequest>) -> Reply<Self::PulseStream> {
        let intake: Intake = request.extensions().get().cloned().unwrap_or_default();
        let beat = move |()| Ok(PulseReply { received_bytes: intake.bytes() });
        let pulse = futures::stream::repeat(()).then(|()| tokio::time::sleep(PULSE_EVERY)).map(beat);
        Ok(Response::new(Box::pin(pulse)))
    }
}

#[async_trait]
impl Operator for Services {
    async fn status(&self, _: Request<StatusRequest>) -> Reply<Document> {
        reply(async { to_document(&self.0.status().await?) }).await
    }

    async fn view(&self, _: Request<StatusRequest>) -> Reply<Document> {
        reply(async { to_document(&self.0.view().await?) }).await
    }

    async fn execute(&self, request: Request<Document>) -> Reply<Document> {
        let command = from_document(request.get_ref());
        reply(async { to_document(&self.0.execute(command?).await?) }).await
    }
}
