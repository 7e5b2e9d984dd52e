#!/bin/bash
# Two buckets with a default retention are deleted. A token that may only append then writes a key in each: an honest one, and
# one with the metadata of an S3 object. The second brings its bucket's retention back, and that locks other people's objects.
. "$(dirname "$0")/lib.sh"
need /usr/bin/aws
set -a; . grid/s3.env; AWS_DEFAULT_REGION=$AWS_REGION; set +a
aws() { /usr/bin/aws --endpoint-url "$AWS_ENDPOINT_URL" "$@"; }
echo data >file
must aws s3api create-bucket --bucket model --object-lock-enabled-for-bucket >/dev/null
must aws s3 cp --quiet file s3://model/object
for bucket in honest forged; do
    must aws s3api create-bucket --bucket $bucket --object-lock-enabled-for-bucket >/dev/null
    must aws s3api put-object-lock-configuration --bucket $bucket \
        --object-lock-configuration 'ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=COMPLIANCE,Days=30}}'
    must aws s3api delete-bucket --bucket $bucket
done
must gv token create appender --role append --out appender.toml
must gv put honest/planted file --config appender.toml >/dev/null
must /usr/bin/python3 - <<'PYTHON'
import os, tomllib, grpc

config = tomllib.load(open("appender.toml", "rb"))
trust = grpc.ssl_channel_credentials(config["authority"].encode())
channel = grpc.secure_channel(config["gateways"][0], trust, [("grpc.ssl_target_name_override", "gridvault")])

def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

def encode(fields):
    """A protocol buffer, from numbers and bytes by their field numbers in gridvault.proto."""
    return b"".join(varint(tag << 3) + varint(it) if isinstance(it, int) else varint(tag << 3 | 2) + varint(len(it)) + it
                    for tag, it in fields.items())

def decode(message):
    rest, fields = iter(message), {}
    number = lambda byte: byte if byte < 128 else byte & 127 | number(next(rest)) << 7
    for byte in rest:
        tag, value = number(byte), number(next(rest))
        fields[tag >> 3] = bytes(next(rest) for _ in range(value)) if tag & 7 == 2 else value
    return fields

def call(method, fields):
    send = channel.unary_unary(f"/gridvault.v1.Blocks/{method}", encode, decode)
    return send(fields, metadata=[("authorization", "Bearer " + config["token"])], timeout=30)

model = call("LookUp", {1: b"model/object"})
address, metadata = model[3], model[6]
receipt = decode(call("Query", {1: address})[1])[1]
epoch = call("Hello", {}).get(2, 0)
call("WriteRoot", {1: os.urandom(16), 2: epoch, 3: b"forged/planted", 4: encode({1: receipt, 2: metadata})})
PYTHON
# lock_in BUCKET: the lock that a new object gets there.
lock_in() { aws s3 cp --quiet file "s3://$1/new" && aws s3api head-object --bucket "$1" --key new --query ObjectLockMode --output text; }
[[ $(lock_in honest) == None ]] || no_setup "the honest key's bucket is not a plain one"
lock=$(lock_in forged) || no_setup "no object was stored"
[[ $lock == None ]]
verdict $? "the lock of a new object beside the forged key: $lock"
