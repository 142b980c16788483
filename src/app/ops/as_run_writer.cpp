#include "app/ops/as_run_writer.h"

#include <vector>

namespace lockstep {
namespace {

/// Four minutes of a thousand edges with an output each.
constexpr size_t kFarBehind = 50'000;
/// What comes beyond that is the node's own, or was on its way.
constexpr size_t kMaxWaiting = 2 * kFarBehind;
constexpr Duration kWriteEvery = 1s;

}  // namespace

AsRunWriter::AsRunWriter(std::filesystem::path folder, const Credentials& signer)
    : files_(std::move(folder), signer),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::uint64_t AsRunWriter::add(NodeEntry entry) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() < kMaxWaiting) {
    waiting_.push_back(std::move(entry));
    ++taken_;
  } else if (!trouble_) {
    trouble_ = "the as-run record is losing entries: its disk is too slow";
  }
  return taken_;
}

std::uint64_t AsRunWriter::stored() const {
  const std::lock_guard lock(mutex_);
  return stored_;
}

bool AsRunWriter::is_behind() const {
  const std::lock_guard lock(mutex_);
  return taken_ - stored_ >= kFarBehind;
}

void AsRunWriter::change_key(const Credentials& signer) {
  const std::lock_guard lock(mutex_);
  next_key_ = signer;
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
    const std::optional<Credentials> key = std::exchange(next_key_, {});
    lock.unlock();

    if (key) files_.change_key(*key);
    std::ranges::move(taken, std::back_inserter(batch));
    size_t written = 0;
    std::optional<std::string> trouble;
    try {
      files_.append(batch);
      written = std::exchange(batch, {}).size();
    } catch (const std::exception& error) {
      trouble = std::string("the as-run record is not being kept: ") + error.what();
    }
    lock.lock();
    stored_ += written;
    trouble_ = std::move(trouble);
  }
  files_.close();
}

}  // namespace lockstep
