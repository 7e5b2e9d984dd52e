//! Dispatches S3's operations to their handlers. Each must also be in the allow-list, `http/allowed.rs`.

use std::sync::Arc;

use async_trait::async_trait;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, dto::*, s3_error};

use crate::{
    REGION, bucket,
    caller::Caller,
    http::as_sent,
    lifecycle, listing, multipart,
    object::{Object, copy, delete, lock, read, write},
};

pub struct Operations;

type Reply<T> = S3Result<S3Response<T>>;

fn caller<T>(request: &S3Request<T>) -> S3Result<Arc<Caller>> {
    request.extensions.get().cloned().ok_or_else(|| s3_error!(AccessDenied))
}

/// The reply of an operation that returns nothing.
fn done<T: Default>((): ()) -> S3Response<T> {
    S3Response::new(T::default())
}

/// The reply for a bucket configuration that S3 offers and Gridvault never has, such as CORS.
async fn never_set<T>(caller: &Caller, bucket: &str, code: S3ErrorCode) -> Reply<T> {
    bucket::settings(caller, bucket).await?;
    Err(S3Error::new(code))
}

fn private(caller: &Caller) -> Option<Vec<Grant>> {
    let (Owner { id, display_name }, type_) = (caller.owner(), Type::from_static(Type::CANONICAL_USER));
    let grantee = Some(Grantee { id, display_name, type_, email_address: None, uri: None });
    Some(vec![Grant { grantee, permission: Some(Permission::from_static(Permission::FULL_CONTROL)) }])
}

#[async_trait]
impl S3 for Operations {
    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        bucket::manage::list(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn create_bucket(&self, request: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        bucket::manage::create(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Reply<DeleteBucketOutput> {
        bucket::manage::delete(&*caller(&request)?, &request.input.bucket).await.map(done)
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        bucket::settings(&*caller(&request)?, &request.input.bucket).await?;
        Ok(S3Response::new(HeadBucketOutput { bucket_region: Some(REGION.into()), ..Default::default() }))
    }

    async fn get_bucket_location(&self, request: S3Request<GetBucketLocationInput>) -> Reply<GetBucketLocationOutput> {
        bucket::settings(&*caller(&request)?, &request.input.bucket).await.map(drop).map(done)
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Reply<GetBucketVersioningOutput> {
        bucket::manage::versioning(&*caller(&request)?, &request.input.bucket).await.map(S3Response::new)
    }

    async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> Reply<PutBucketVersioningOutput> {
        bucket::manage::set_versioning(&*caller(&request)?, request.input).await.map(done)
    }

    async fn get_bucket_acl(&self, request: S3Request<GetBucketAclInput>) -> Reply<GetBucketAclOutput> {
        let caller = caller(&request)?;
        bucket::settings(&caller, &request.input.bucket).await?;
        Ok(S3Response::new(GetBucketAclOutput { grants: private(&caller), owner: Some(caller.owner()) }))
    }

    async fn get_bucket_cors(&self, request: S3Request<GetBucketCorsInput>) -> Reply<GetBucketCorsOutput> {
        never_set(&*caller(&request)?, &request.input.bucket, S3ErrorCode::NoSuchCORSConfiguration).await
    }

    async fn get_bucket_encryption(
        &self,
        request: S3Request<GetBucketEncryptionInput>,
    ) -> Reply<GetBucketEncryptionOutput> {
        let code = S3ErrorCode::ServerSideEncryptionConfigurationNotFoundError;
        never_set(&*caller(&request)?, &request.input.bucket, code).await
    }

    async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Reply<GetBucketLifecycleConfigurationOutput> {
        lifecycle::get(&*caller(&request)?, &request.input.bucket).await.map(S3Response::new)
    }

    async fn put_bucket_lifecycle_configuration(
        &self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> Reply<PutBucketLifecycleConfigurationOutput> {
        lifecycle::put(&*caller(&request)?, request.input).await.map(done)
    }

    async fn delete_bucket_lifecycle(
        &self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> Reply<DeleteBucketLifecycleOutput> {
        lifecycle::set(&*caller(&request)?, &request.input.bucket, &[]).await.map(done)
    }

    async fn get_bucket_policy(&self, request: S3Request<GetBucketPolicyInput>) -> Reply<GetBucketPolicyOutput> {
        never_set(&*caller(&request)?, &request.input.bucket, S3ErrorCode::NoSuchBucketPolicy).await
    }

    async fn get_bucket_tagging(&self, request: S3Request<GetBucketTaggingInput>) -> Reply<GetBucketTaggingOutput> {
        never_set(&*caller(&request)?, &request.input.bucket, S3ErrorCode::NoSuchTagSet).await
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        listing::objects(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        listing::objects_v2(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn list_object_versions(
        &self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        listing::versions(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        write::put(&*caller(&request)?, as_sent(request)?).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        copy::copy(&*caller(&request)?, as_sent(request)?).await.map(S3Response::new)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        read::get(caller(&request)?, request.input).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        read::head(&*caller(&request)?, request.input).await
    }

    async fn get_object_attributes(
        &self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Reply<GetObjectAttributesOutput> {
        read::attributes(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        delete::one(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        delete::batch(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn get_object_acl(&self, request: S3Request<GetObjectAclInput>) -> Reply<GetObjectAclOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        Object::find(&caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
        let (grants, owner) = (private(&caller), Some(caller.owner()));
        Ok(S3Response::new(GetObjectAclOutput { grants, owner, ..Default::default() }))
    }

    async fn get_object_tagging(&self, request: S3Request<GetObjectTaggingInput>) -> Reply<GetObjectTaggingOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        let object = Object::find(&caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
        Ok(S3Response::new(GetObjectTaggingOutput {
            tag_set: object.description.tag_set(),
            version_id: object.stated_id(),
        }))
    }

    async fn put_object_tagging(&self, request: S3Request<PutObjectTaggingInput>) -> Reply<PutObjectTaggingOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        let (version_id, tags) = (input.version_id.as_deref(), input.tagging.tag_set);
        let version_id = write::set_tags(&caller, &input.bucket, &input.key, version_id, tags).await?;
        Ok(S3Response::new(PutObjectTaggingOutput { version_id }))
    }

    async fn delete_object_tagging(
        &self,
        request: S3Request<DeleteObjectTaggingInput>,
    ) -> Reply<DeleteObjectTaggingOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        let version_id =
            write::set_tags(&caller, &input.bucket, &input.key, input.version_id.as_deref(), Vec::new()).await?;
        Ok(S3Response::new(DeleteObjectTaggingOutput { version_id }))
    }

    async fn get_object_lock_configuration(
        &self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> Reply<GetObjectLockConfigurationOutput> {
        let configuration = lock::configuration(&*caller(&request)?, &request.input.bucket).await?;
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration: Some(configuration) }))
    }

    async fn put_object_lock_configuration(
        &self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> Reply<PutObjectLockConfigurationOutput> {
        lock::configure(&*caller(&request)?, request.input).await.map(done)
    }

    async fn get_object_retention(
        &self,
        request: S3Request<GetObjectRetentionInput>,
    ) -> Reply<GetObjectRetentionOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        let object = lock::lockable(&caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
        let retention = object.retention();
        retention.mode.as_ref().ok_or(S3ErrorCode::NoSuchObjectLockConfiguration)?;
        Ok(S3Response::new(GetObjectRetentionOutput { retention: Some(retention) }))
    }

    async fn put_object_retention(
        &self,
        request: S3Request<PutObjectRetentionInput>,
    ) -> Reply<PutObjectRetentionOutput> {
        lock::set_retention(&*caller(&request)?, request.input).await.map(done)
    }

    async fn get_object_legal_hold(
        &self,
        request: S3Request<GetObjectLegalHoldInput>,
    ) -> Reply<GetObjectLegalHoldOutput> {
        let (caller, input) = (caller(&request)?, request.input);
        let object = lock::lockable(&caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
        let hold = object.description.holds.legal_hold();
        hold.status.as_ref().ok_or(S3ErrorCode::NoSuchObjectLockConfiguration)?;
        Ok(S3Response::new(GetObjectLegalHoldOutput { legal_hold: Some(hold) }))
    }

    async fn put_object_legal_hold(
        &self,
        request: S3Request<PutObjectLegalHoldInput>,
    ) -> Reply<PutObjectLegalHoldOutput> {
        lock::set_legal_hold(&*caller(&request)?, request.input).await.map(done)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        multipart::create(&*caller(&request)?, as_sent(request)?).await.map(S3Response::new)
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        multipart::parts::upload(&*caller(&request)?, as_sent(request)?).await
    }

    async fn upload_part_copy(&self, request: S3Request<UploadPartCopyInput>) -> Reply<UploadPartCopyOutput> {
        multipart::parts::copy(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        multipart::complete::complete(caller(&request)?, request).await.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        multipart::abort(&*caller(&request)?, request.input).await.map(done)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        multipart::listing::uploads(&*caller(&request)?, request.input).await.map(S3Response::new)
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        multipart::listing::parts(&*caller(&request)?, request.input).await.map(S3Response::new)
    }
}
