"""Ways in which the directory of a stopped node can be damaged."""

import random
import shutil
from pathlib import Path

from .cluster import Node

DISK_FAULTS = ("empty", "roll_back", "truncate_log", "corrupt_log", "corrupt_blobs", "delete_blobs")


def get_backup_directory(node: Node) -> Path:
    return node.data_directory.with_name(f"{node.name}-backup")


def write_large_model(path: Path, generator: random.Random, column_count: int = 290_000) -> None:
    """Writes a trivial model. By default its blob has over half of the 64 MiB of a snapshot."""
    with path.open("w") as file:
        file.write("NAME large\nROWS\n N cost\nCOLUMNS\n")
        file.writelines(f" x{generator.randbytes(120).hex()} cost 1\n" for _ in range(column_count))
        file.write("ENDATA\n")


def copy_disk(node: Node, directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    with node.pause():
        shutil.copytree(node.data_directory, directory)


def back_up_disk(node: Node) -> None:
    copy_disk(node, get_backup_directory(node))


def delete_disks(node: Node) -> None:
    node.empty_disk()
    shutil.rmtree(get_backup_directory(node), ignore_errors=True)


def corrupt_file(path: Path, generator: random.Random) -> None:
    """Flips one bit or zeroes one sector, with a preference for the start and the end."""
    content = bytearray(path.read_bytes())
    if not content:
        return
    offset = min(len(content) - 1, int(len(content) * generator.betavariate(0.3, 0.3)))
    if generator.random() < 0.5:
        content[offset] ^= 1 << generator.randrange(8)
    else:
        sector = slice(offset // 512 * 512, offset // 512 * 512 + 512)
        content[sector] = bytes(len(content[sector]))
    path.write_bytes(content)


def damage_disk(node: Node, fault: str, generator: random.Random) -> None:
    # A separate generator keeps the schedule independent of the number of files.
    generator = random.Random(generator.random())
    log_path = node.data_directory / "log"
    blob_paths = [path for path in node.data_directory.glob("blob-*") if generator.random() < 0.5]
    match fault:
        case "empty":
            node.empty_disk()
        case "roll_back":
            node.empty_disk()
            shutil.copytree(get_backup_directory(node), node.data_directory)
        case "truncate_log":
            content = log_path.read_bytes()
            log_path.write_bytes(content[: int(len(content) * generator.betavariate(0.5, 0.5))])
        case "corrupt_log":
            corrupt_file(log_path, generator)
        case "corrupt_blobs":
            for path in blob_paths:
                corrupt_file(path, generator)
        case "delete_blobs":
            for path in blob_paths:
                path.unlink()
        case _:
            raise ValueError(f"unknown disk fault {fault!r}")
