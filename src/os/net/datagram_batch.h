#pragma once

// Datagrams that wait to be sent, end to end in one block. Equal sizes in a row to one address form
// a run, which can cross the kernel as one packet.

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "core/base/bytes.h"
#include "os/net/local_lines.h"

namespace lockstep {

class DatagramBatch {
 public:
  /// Datagrams of `segment_bytes` each, but for the last, which may be shorter.
  struct Run {
    Address to;
    Origin from;
    std::uint8_t* data = nullptr;
    size_t bytes = 0;
    size_t segment_bytes = 0;

    [[nodiscard]] size_t datagrams() const { return (bytes + segment_bytes - 1) / segment_bytes; }
  };

  /// A batch that is full still takes what continues its last run.
  [[nodiscard]] bool can_take(const Address& to, size_t size, const Origin& from) const {
    return used_ < kFullBytes || continues_run(to, size, from);
  }
  /// Room for one datagram that it can take, or for up to `most` in a row.
  MutableBytes add(const Address& to, size_t size, const Origin& from, size_t most);
  /// The next datagram does not join the run of the last.
  void end_run() { is_run_open_ = false; }
  void clear();

  [[nodiscard]] std::span<const Run> runs() const { return runs_; }

 private:
  /// Sending this much at a time lets the kernel copy it while it is still in the cache.
  static constexpr size_t kFullBytes = size_t{256} << 10U;
  /// A run that begins below kFullBytes ends within this.
  using Memory = std::array<std::uint8_t, kFullBytes + 65'536>;

  [[nodiscard]] bool continues_run(const Address& to, size_t size, const Origin& from) const;

  std::unique_ptr<Memory> memory_ = std::make_unique_for_overwrite<Memory>();
  size_t used_ = 0;
  std::vector<Run> runs_;
  bool is_run_open_ = false;
};

}  // namespace lockstep
