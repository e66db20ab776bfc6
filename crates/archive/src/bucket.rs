//! A bucket of anything that speaks S3.

use std::io::{self, ErrorKind::NotFound};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use object_store::aws::{
    AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider, Checksum,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ClientConfigKey, MultipartId, ObjectStoreExt, PutPayload, RetryConfig};
use tidewater_storage::disk::{Caching, Listed, Objects, Pieces};

use crate::PART_BYTES;
use crate::caller::{Caller, LISTING_TIMEOUT, patience_for, repeated};
use crate::parts::Parts;

pub struct Bucket {
    client: AmazonS3,
    prefix: String,
    caller: Caller,
}

impl Bucket {
    /// `builder` has the environment's settings. An endpoint or a key that is given here beats them.
    pub fn new(
        builder: AmazonS3Builder,
        (name, prefix): (&str, &str),
        endpoint: &str,
        key: Option<AwsCredentialProvider>,
        caller: Caller,
    ) -> object_store::Result<Self> {
        // Callers try again by themselves, and are better served by a quick failure.
        let retry = RetryConfig {
            max_retries: 2,
            retry_timeout: Duration::from_secs(2),
            ..RetryConfig::default()
        };
        let timeout = format!("{}s", patience_for(PART_BYTES as u64).as_secs());
        let mut builder = builder
            .with_bucket_name(name)
            .with_retry(retry)
            // A spoiled put is then refused. Under a rule of Object Lock, so is any without one.
            .with_checksum_algorithm(Checksum::SHA256)
            // Not every server has `DeleteObjects`.
            .with_disable_bulk_delete(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
        if !endpoint.is_empty() {
            builder = builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_allow_http(endpoint.starts_with("http://"));
        }
        if let Some(key) = key {
            builder = builder.with_credentials(key).with_skip_signature(false);
        }
        Ok(Self { client: builder.build()?, prefix: prefix.into(), caller })
    }

    fn locate(&self, name: &str) -> (AmazonS3, Path) {
        (self.client.clone(), Path::from(format!("{}/{name}", self.prefix)))
    }

    fn request(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> impl Future<Output = io::Result<Bytes>> + use<> {
        let (client, path) = self.locate(name);
        async move {
            match client.get_range(&path, range.clone()).await {
                Ok(bytes) => Ok(bytes),
                Err(error @ object_store::Error::NotFound { .. }) => Err(error.into()),
                // Stores refuse a range that has no byte of the object, each in its own words.
                Err(error) => match client.head(&path).await {
                    Ok(object) if object.size.min(range.end) <= range.start => Ok(Bytes::new()),
                    _ => Err(error.into()),
                },
            }
        }
    }

    fn put_parts(
        &self,
        name: &str,
        upload: &MultipartId,
        mut part: PutPayload,
        mut source: Parts,
    ) -> io::Result<()> {
        let (mut sent, timeout) = (Vec::new(), patience_for(PART_BYTES as u64));
        while part.content_length() > 0 {
            let ((client, path), upload, index) = (self.locate(name), upload.clone(), sent.len());
            let put = async move { Ok(client.put_part(&path, &upload, index, part).await?) };
            sent.push(self.caller.call(timeout, put)?);
            part = source.take()?;
        }
        let ((client, path), upload) = (self.locate(name), upload.clone());
        let complete = async move { Ok(client.complete_multipart(&path, &upload, sent).await?) };
        self.caller.call(timeout, complete).map(drop)
    }
}

impl Objects for Bucket {
    fn put(&self, name: &str, source: Pieces) -> io::Result<()> {
        let mut source = Parts::of(source);
        let (first, (client, path)) = (source.take()?, self.locate(name));
        if first.content_length() < PART_BYTES {
            let timeout = patience_for(first.content_length() as u64);
            let put = async move { Ok(client.put(&path, first).await?) };
            return self.caller.call(timeout, put).map(drop);
        }
        let create = async move { Ok(client.create_multipart(&path).await?) };
        let upload = self.caller.call(patience_for(0), create)?;
        self.put_parts(name, &upload, first, source).inspect_err(|_| {
            let (client, path) = self.locate(name);
            let abort = async move { Ok(client.abort_multipart(&path, &upload).await?) };
            // If this fails too, the parts only take space until the bucket's own rule ends them.
            _ = self.caller.call(LISTING_TIMEOUT, abort);
        })
    }

    fn get(&self, name: &str, range: Range<u64>, caching: Caching) -> io::Result<Bytes> {
        self.caller.read(range.end.saturating_sub(range.start), caching, self.request(name, range))
    }

    fn get_all(&self, parts: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let size_bytes = parts.iter().map(|(_, it)| it.end.saturating_sub(it.start)).sum();
        let all = join_all(parts.iter().map(|(name, range)| self.request(name, range.clone())));
        let is_outage = |it: &io::Result<_>| it.as_ref().is_err_and(|it| it.kind() != NotFound);
        let answers = self.caller.read(size_bytes, Caching::Allowed, async move {
            all.await
                .into_iter()
                .map(|it| if is_outage(&it) { it.map(Ok) } else { Ok(it) })
                .collect()
        });
        answers.unwrap_or_else(|error| repeated(&error, parts.len()))
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<Listed>> {
        let ((client, path), after) = (self.locate(folder), after.to_owned());
        let prefix = if path.is_root() { String::new() } else { format!("{path}/") };
        self.caller.call(LISTING_TIMEOUT, async move {
            let mut options = PaginatedListOptions {
                offset: (!after.is_empty()).then(|| format!("{prefix}{after}")),
                delimiter: Some("/".into()),
                ..PaginatedListOptions::default()
            };
            loop {
                // A bucket that is not there is no empty one.
                let page = client.list_paginated(Some(&prefix), options.clone()).await;
                let page = page.map_err(io::Error::other)?;
                let objects =
                    page.result.objects.iter().map(|it| (it.location.to_string(), it.size));
                let folders = page.result.common_prefixes.iter().map(|it| (format!("{it}/"), 0));
                let inside = objects.chain(folders).filter_map(|(name, size_bytes)| {
                    Some(Listed { name: name.strip_prefix(&prefix)?.into(), size_bytes })
                });
                let mut listed: Vec<_> = inside.filter(|it| it.name > after).collect();
                listed.sort();
                // A page may be empty although more follow.
                if !listed.is_empty() || page.page_token.is_none() {
                    return Ok(listed);
                }
                options.page_token = page.page_token;
            }
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let (client, path) = self.locate(name);
        self.caller.call(LISTING_TIMEOUT, async move {
            match client.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                outcome => Ok(outcome?),
            }
        })
    }

    /// A bucket has no mount point.
    fn pin(self: Arc<Self>) -> io::Result<Arc<dyn Objects>> {
        Ok(self)
    }

    fn close(&self) {
        self.caller.close();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;

    use super::*;

    #[test]
    fn the_configured_endpoint_and_key_beat_those_of_the_environment() {
        let [ours, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let url = |server: &TcpListener| format!("http://{}", server.local_addr().unwrap());
        let environment = AmazonS3Builder::new()
            .with_config(AmazonS3ConfigKey::S3Endpoint, url(&other))
            .with_access_key_id("other")
            .with_secret_access_key("other")
            .with_token("other");
        let key = AwsCredential {
            key_id: "tester".into(),
            secret_key: "not-a-secret".into(),
            token: None,
        };
        let key = Some(Arc::new(StaticCredentialProvider::new(key)) as _);
        let bucket =
            Bucket::new(environment, ("bucket", ""), &url(&ours), key, Caller::default()).unwrap();
        let (sender, requests) = std::sync::mpsc::sync_channel(2);
        for (name, server, sender) in [("ours", ours, sender.clone()), ("other", other, sender)] {
            std::thread::spawn(move || {
                let lines = BufReader::new(server.accept().unwrap().0).lines().map(Result::unwrap);
                sender.send(
                    name.to_owned() + &lines.take_while(|it| !it.is_empty()).collect::<String>(),
                )
            });
        }
        bucket.list("own", "").unwrap_err();
        let request = requests.recv().unwrap();
        assert!(request.contains("Credential=tester/") && !request.contains("other"), "{request}");
    }
}
