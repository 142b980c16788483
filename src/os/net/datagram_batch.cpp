#include "os/net/datagram_batch.h"

#include <algorithm>

#include "core/base/ensure.h"
#include "os/net/segmentation.h"

namespace lockstep {

bool DatagramBatch::continues_run(const Address& to, size_t size, const Origin& from) const {
  if (!is_run_open_) return false;
  const Run& run = runs_.back();
  return run.to == to && run.from == from && size <= run.segment_bytes &&
         run.bytes < kMostSegments * run.segment_bytes && run.bytes + size <= kMostSegmentedBytes;
}

MutableBytes DatagramBatch::add(const Address& to, size_t size, const Origin& from, size_t most) {
  if (size == 0) return {};
  ensure(used_ + size <= memory_->size(), "a batch has room for any datagram that it can take");
  if (!continues_run(to, size, from)) runs_.push_back({to, from, memory_->data() + used_, 0, size});
  Run& run = runs_.back();
  is_run_open_ = size == run.segment_bytes;
  size_t count = 1;
  if (is_run_open_ && most > 1) {
    const size_t room = std::min(kMostSegments * size, kMostSegmentedBytes) - run.bytes;
    count = std::clamp<size_t>(room / size, 1, most);
  }
  const MutableBytes room(memory_->data() + used_, count * size);
  run.bytes += room.size();
  used_ += room.size();
  return room;
}

void DatagramBatch::clear() {
  runs_.clear();
  is_run_open_ = false;
  used_ = 0;
}

}  // namespace lockstep
