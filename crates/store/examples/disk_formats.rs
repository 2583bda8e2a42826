//! The append-only log against redb, on the writes of a cold start and of three refreshes.
//!
//! `cargo run --release -p tessa-store --example disk_formats DIR`

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Instant;
use std::{fs, thread};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tessa_store::{Disk, DiskWrite};

const RECORDS: TableDefinition<u128, &[u8]> = TableDefinition::new("records");

/// (name, replicas at once, records, their size, records per commit)
const WORKLOADS: [(&str, usize, usize, usize, usize); 3] = [
    ("one core", 1, 3_000, 1_500, 16),
    ("one core, single records", 1, 500, 1_500, 1),
    ("200 leaves", 200, 520, 1_400, 64),
];

type Batch = Vec<(u128, Vec<u8>)>;

fn main() {
    let dir = PathBuf::from(std::env::args_os().nth(1).expect("a folder on the disk to measure"));
    for (name, replicas, records, size, per_commit) in WORKLOADS {
        let key = |index: usize| {
            (index as u128 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        };
        let all: Batch =
            (0..4 * records).map(|index| (key(index % records), vec![index as u8; size])).collect();
        let batches: Vec<Batch> = all.chunks(per_commit).map(<[_]>::to_vec).collect();
        for _ in 0..3 {
            for (format, write, read) in [
                ("log", write_log as fn(&Path, &[Batch]), read_log as fn(&Path) -> usize),
                ("redb", write_redb, read_redb),
            ] {
                let dirs: Vec<_> =
                    (0..replicas).map(|replica| dir.join(replica.to_string())).collect();
                dirs.iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
                let (began, (written, cpu)) = (Instant::now(), usage());
                thread::scope(|scope| {
                    dirs.iter().for_each(|dir| drop(scope.spawn(|| write(dir, &batches))))
                });
                let (took, (now_written, now_cpu), began) =
                    (began.elapsed(), usage(), Instant::now());
                assert!(read(&dirs[0]) >= records * size);
                let (mib, cpu_ms) = ((now_written - written) >> 20, 10 * (now_cpu - cpu));
                println!(
                    "{name:<26}{format:<5}{took:>9.2?}{cpu_ms:>7} CPU ms{mib:>6} MiB written, read back in {:.1?}",
                    began.elapsed()
                );
                dirs.iter().for_each(|dir| fs::remove_dir_all(dir).unwrap());
            }
        }
    }
}

/// Bytes sent to the disk, and CPU ticks.
fn usage() -> (u64, u64) {
    let (io, stat) = (
        fs::read_to_string("/proc/self/io").unwrap(),
        fs::read_to_string("/proc/self/stat").unwrap(),
    );
    let written =
        io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap();
    (written, stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum())
}

fn write_log(dir: &Path, batches: &[Batch]) {
    let (done, outcomes) = mpsc::channel();
    let (disk, _) = Disk::open(dir, move |outcome| done.send(outcome).unwrap()).unwrap();
    let frame = |(_, body): &(u128, Vec<u8>)| {
        let length = (body.len() as u32).to_be_bytes();
        [&length[..], &crc32fast::hash(&[&length[..], body].concat()).to_be_bytes(), body].concat()
    };
    for (index, batch) in batches.iter().enumerate() {
        // One compaction, where the store would make it.
        let compacts = index == batches.len() * 3 / 4;
        let kept = if compacts {
            &batches[index - batches.len() / 4..=index]
        } else {
            std::slice::from_ref(batch)
        };
        let mut bytes =
            if compacts || index == 0 { b"tessa-store\n\0\0\0\x01".to_vec() } else { Vec::new() };
        kept.iter().flatten().for_each(|record| bytes.extend(frame(record)));
        disk.submit(if compacts { DiskWrite::Replace(bytes) } else { DiskWrite::Append(bytes) });
        outcomes.recv().unwrap().unwrap();
    }
}

fn read_log(dir: &Path) -> usize {
    Disk::open(dir, drop).unwrap().1.len()
}

fn open_redb(dir: &Path) -> Database {
    Database::builder().set_cache_size(1 << 20).create(dir.join("store.redb")).unwrap()
}

fn write_redb(dir: &Path, batches: &[Batch]) {
    let database = open_redb(dir);
    for batch in batches {
        let transaction = database.begin_write().unwrap();
        let mut table = transaction.open_table(RECORDS).unwrap();
        batch.iter().for_each(|(key, body)| drop(table.insert(key, &body[..]).unwrap()));
        drop(table);
        transaction.commit().unwrap();
    }
}

fn read_redb(dir: &Path) -> usize {
    let database = open_redb(dir);
    let table = database.begin_read().unwrap().open_table(RECORDS).unwrap();
    table.iter().unwrap().map(|record| record.unwrap().1.value().len()).sum()
}
