//! A client whose token is revoked. It tries only what security.md says that even a node that is cut off cannot pass
//! on.

use gridvault_api::{AdminCommand, BlockApi, Deletion, Error, ListRequest, Result, Role};
use gridvault_grpc::ClientConfig;

use super::{
    access::{Lesser, new_token, token_in},
    account::Account,
    caller::Caller,
};
use crate::record::{Event, now};

impl Caller {
    /// Uses a token, revokes it, and then tries it at once and later, on the connections that it had and on new ones.
    pub async fn revoker(&mut self, lesser: &Lesser) -> Result<()> {
        self.account = self.load.admin.clone();
        let name = self.fresh_name();
        let token = token_in(self.execute(&new_token(name.clone(), Role::Write, String::new(), None)).await?)?;
        let config = ClientConfig { token: Some(token), ..lesser.config.clone() };
        let bearer = Account::new(&config, self.account.salt).map_err(|error| Error::Invalid(error.to_string()))?;
        self.account = bearer.clone();
        let (key, tree) = (name.parse()?, self.fresh_tree(1));
        let receipt = self.store(&tree).await?;
        let (older, root) = (self.retain(&key, receipt).await?, self.retain(&key, receipt).await?);
        self.delete(&key, Deletion::Only(older.version)).await?;
        self.note(now(), Event::AuditEvent { by: name.clone() });

        self.account = self.load.admin.clone();
        self.execute(&AdminCommand::RevokeToken { name, serial: None }).await?;
        self.account = bearer;
        for _ in 0..4 {
            let (gateway, listing) =
                (self.any_gateway().remote, ListRequest { prefix: key.to_string(), ..Default::default() });
            let (deleting, retaining) =
                (self.request(&key, None, Some(Deletion::Only(root.version))), self.request(&key, Some(receipt), None));
            tokio::join!(
                self.trespass("a revoked token to look up", gateway.look_up(key.clone(), None)),
                self.trespass("a revoked token to list", gateway.list(listing)),
                self.trespass("a revoked token to delete a version", gateway.commit(Vec::new(), deleting, &|| true)),
                self.trespass("a revoked token to add a version", gateway.commit(Vec::new(), retaining, &|| true)),
            );
            self.trespass_s3("a revoked token", None).await;
            self.pause(0..3000).await;
        }
        self.account = self.load.admin.clone();
        self.list(key.as_str()).await.map(drop)
    }
}
