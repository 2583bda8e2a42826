//! Compiles every file under `proto/`, without protoc.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, FileDescriptorSet};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut files = Vec::new();
    for folder in fs::read_dir("proto")? {
        for file in fs::read_dir(folder?.path())? {
            files.push(file?.path());
        }
    }
    files.sort();
    let schema = protox::compile(files, ["proto"])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("shapes.rs"), shapes(&schema))?;
    prost_build::Config::new()
        .bytes(["."])
        .boxed(".tessa.links.LinksMessage.kind.answer")
        .btree_map(["."])
        .include_file("all.rs")
        .compile_fds(schema)?;
    Ok(())
}

/// The table in `src/elements.rs`. A map is a repeated message, named within its owner.
fn shapes(schema: &FileDescriptorSet) -> String {
    let mut messages: Vec<(String, &DescriptorProto)> = Vec::new();
    for file in &schema.file {
        for message in &file.message_type {
            let name = format!(".{}.{}", file.package(), message.name());
            messages
                .extend(message.nested_type.iter().map(|it| (format!("{name}.{}", it.name()), it)));
            messages.push((name, message));
        }
    }
    messages.sort_by_key(|(name, _)| name != ".tessa.Envelope");
    let shape = |(_, message): &(String, &DescriptorProto)| {
        let is_sized = |kind| matches!(kind, Type::Message | Type::Bytes | Type::String);
        let fields = message.field.iter().filter(|it| is_sized(it.r#type())).map(|field| {
            let inner = messages.iter().position(|(name, _)| name == field.type_name());
            (field.number(), field.label() == Label::Repeated, inner)
        });
        format!("&{:?}", Vec::from_iter(fields))
    };
    format!("&[{}]", Vec::from_iter(messages.iter().map(shape)).join(", "))
}
