//! Generates the gRPC types with a Protocol Buffers compiler written in Rust,
//! so that building needs no `protoc`.

use protox::prost_reflect::{DescriptorPool, MessageDescriptor};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["tidewater/v1/tidewater.proto"], ["../../proto"])?;
    let encoded = protox::prost::Message::encode_to_vec(&descriptors);
    std::fs::write(std::env::var("OUT_DIR")? + "/descriptors.bin", encoded)?;
    let pool = DescriptorPool::from_file_descriptor_set(descriptors.clone())?;
    let arm = |it: MessageDescriptor| {
        format!("it if it == TypeId::of::<crate::proto::{}>() => {},", it.name(), holders(&it))
    };
    let arms = String::from_iter(pool.all_messages().map(arm));
    let table = format!("match TypeId::of::<M>() {{ {arms} _ => Holders(&[]) }}");
    std::fs::write(std::env::var("OUT_DIR")? + "/holders.rs", table)?;
    tonic_prost_build::configure()
        .bytes(".")
        .codec_path("crate::codec::BoundedCodec")
        .compile_fds(descriptors)?;
    Ok(())
}

/// The source of a message's `codec::Holders`.
fn holders(message: &MessageDescriptor) -> String {
    let fields = message.fields().filter_map(|field| {
        let inner = field.kind().as_message().filter(|it| has_a_list(it)).map(holders)?;
        Some(format!("({}, {inner}),", field.number()))
    });
    format!("Holders(&[{}])", String::from_iter(fields))
}

fn has_a_list(message: &MessageDescriptor) -> bool {
    message.fields().any(|it| it.is_list() || it.kind().as_message().is_some_and(has_a_list))
}
