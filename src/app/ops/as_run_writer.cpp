#include "app/ops/as_run_writer.h"

#include <vector>

namespace lockstep {
namespace {

/// Four minutes of a thousand edges with an output each.
constexpr size_t kMaxWaiting = 50'000;
constexpr Duration kWriteEvery = 1s;

}  // namespace

AsRunWriter::AsRunWriter(std::filesystem::path folder, Credentials signer)
    : files_(std::move(folder), std::move(signer)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void AsRunWriter::add(NodeEntry entry) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() < kMaxWaiting) {
    waiting_.push_back(std::move(entry));
  } else if (!trouble_) {
    trouble_ = "the as-run record is losing entries: its disk is too slow";
  }
}

std::optional<std::string> AsRunWriter::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void AsRunWriter::run(const std::stop_token& stop) {
  std::condition_variable_any sleeper;
  std::vector<NodeEntry> batch;
  for (bool last = false; !last;) {
    std::deque<NodeEntry> taken;
    std::unique_lock lock(mutex_);
    sleeper.wait_for(lock, stop, kWriteEvery, [] { return false; });
    last = stop.stop_requested();
    if (batch.empty() || last) taken.swap(waiting_);
    lock.unlock();

    std::ranges::move(taken, std::back_inserter(batch));
    if (batch.empty()) continue;
    std::optional<std::string> trouble;
    try {
      files_.append(batch);
      batch = {};
    } catch (const std::exception& error) {
      trouble = std::string("the as-run record is not being kept: ") + error.what();
    }
    lock.lock();
    trouble_ = std::move(trouble);
  }
}

}  // namespace lockstep
