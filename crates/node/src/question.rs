//! The requests that only read a supernode's roots or tokens. Its leader answers them, or else one of its peers (R7).

use gridvault_api::{Issued, Result};
use gridvault_protocol::{
    access::Access,
    map::Leader,
    state::{Roots, Tokens},
};
use gridvault_wire::{
    Request,
    access::{ReadDomains, ReadTokens},
    jobs::{KeptJobs, ReadFingerprints, ReadFollowed, ReadJobs, ReadSites},
    leader::{List, LookUp, LookUpAndList},
};

pub trait Question: Request<Reply: PartialEq> + 'static {
    fn addressee(&self) -> Leader;

    fn answer(&self, roots: &Roots, tokens: &Tokens, access: &Access) -> Result<Self::Reply>;
}

impl Question for LookUp {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, access: &Access) -> Result<Self::Reply> {
        access.admits(&self.by)?;
        if self.version.is_some() {
            return Ok(roots.look_up(&self.by, &self.key, self.version).cloned());
        }
        roots.check_unambiguous(&self.by, &self.key)?;
        Ok(roots.look_up(&self.by, &self.key, None).map(|newest| roots.as_newest(newest)))
    }
}

impl Question for List {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, access: &Access) -> Result<Self::Reply> {
        access.admits(&self.by)?;
        Ok(roots.list(&self.by, &self.request, self.max_bytes as usize, access))
    }
}

impl Question for LookUpAndList {
    fn addressee(&self) -> Leader {
        self.0.leader
    }

    fn answer(&self, roots: &Roots, tokens: &Tokens, access: &Access) -> Result<Self::Reply> {
        Ok((self.0.answer(roots, tokens, access)?, self.1.answer(roots, tokens, access)?))
    }
}

impl Question for ReadTokens {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, _: &Roots, tokens: &Tokens, access: &Access) -> Result<Self::Reply> {
        let told = |issued: &Issued| Issued { revoked: access.admits(&issued.grant).is_err(), ..issued.clone() };
        Ok(match &self.name {
            Some(name) => tokens.named(name).map(told).into_iter().collect(),
            None => tokens.all().map(told).collect(),
        })
    }
}

impl Question for ReadDomains {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, _: &Roots, tokens: &Tokens, _: &Access) -> Result<Self::Reply> {
        let seen = tokens.domains().filter(|(_, domain)| self.readable.sees(*domain));
        Ok(seen.map(|(name, domain)| (name.to_owned(), domain)).collect())
    }
}

impl Question for ReadJobs {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, _: &Access) -> Result<Self::Reply> {
        let seen = roots.jobs.parts().filter(|part| self.readable.is_some_and(|it| it.sees(part.id.domain)));
        Ok(KeptJobs {
            parts: seen.cloned().collect(),
            expectations: roots.jobs.expectations.clone().into_iter().collect(),
        })
    }
}

impl Question for ReadSites {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, _: &Access) -> Result<Self::Reply> {
        Ok(roots.jobs.sites.read(self.readable))
    }
}

impl Question for ReadFollowed {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, _: &Access) -> Result<Self::Reply> {
        Ok(roots.jobs.sites.followed.clone().into_iter().collect())
    }
}

impl Question for ReadFingerprints {
    fn addressee(&self) -> Leader {
        self.leader
    }

    fn answer(&self, roots: &Roots, _: &Tokens, _: &Access) -> Result<Self::Reply> {
        Ok(roots.fingerprints.clone().into_iter().collect())
    }
}
