#pragma once

#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace lockstep::bench {

struct Datagram {
  Duration at{};
  Bytes bytes;
};

/// A stream as it reaches a source over raw UDP.
struct Stream {
  std::string name;
  std::vector<Datagram> datagrams;
};

/// A variable rate, sent in bursts and evenly, and a constant one.
std::vector<Stream> generated_streams();
/// A .ts file is sent in both of those ways. Any other file is a trace from record.py.
std::vector<Stream> streams_in_file(const std::string& path);

}  // namespace lockstep::bench
