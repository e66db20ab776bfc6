//! Generates the gRPC types with a Protocol Buffers compiler written in Rust,
//! so that building needs no `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["tidewater/v1/tidewater.proto"], ["../../proto"])?;
    let encoded = protox::prost::Message::encode_to_vec(&descriptors);
    std::fs::write(std::env::var("OUT_DIR")? + "/descriptors.bin", encoded)?;
    tonic_prost_build::configure()
        .bytes(".")
        .codec_path("crate::codec::BoundedCodec")
        .compile_fds(descriptors)?;
    Ok(())
}
