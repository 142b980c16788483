#pragma once

#include "core/input/chunk.h"
#include "os/io/lent_socket.h"
#include "os/io/stream_url.h"
#include "os/io/worker.h"

namespace lockstep::io {

inline constexpr std::string_view kHostDrops =
    "this host dropped input, since its socket was full; raise net.core.rmem_max, or give the node "
    "more processor time";

// Each opens its kind of input and reads until the worker stops or the input is over. They throw
// when it fails.

void read_udp(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver, LentSocket& lent);
void read_srt(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver);
void read_rist(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver);
/// A file, a named pipe or standard input.
void read_file(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver);

}  // namespace lockstep::io
