#include "app/record/as_run_writer.h"

#include <vector>

#include "os/net/inheritance.h"

namespace lockstep {
namespace {

/// Four minutes of a thousand edges with an output each.
constexpr size_t kFarBehind = 50'000;
/// What comes beyond that is the node's own, or was on its way.
constexpr size_t kMaxWaiting = 2 * kFarBehind;
constexpr Duration kWriteEvery = 1s;
/// Three hours of sixty sites with an output each.
constexpr std::uint64_t kRecalledBytes = 32U << 20U;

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

std::future<std::vector<NodeEntry>> AsRunWriter::recall(std::string feed) {
  const std::lock_guard lock(mutex_);
  return to_recall_.emplace_back(std::move(feed), std::promise<std::vector<NodeEntry>>())
      .second.get_future();
}

void AsRunWriter::recall_next(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (to_recall_.empty()) return;
  auto [feed, promise] = std::move(to_recall_.front());
  to_recall_.pop_front();
  lock.unlock();
  try {
    promise.set_value(files_.recall(feed, kRecalledBytes, stop));
  } catch (const std::system_error&) {
    promise.set_value({});
  }
}

void AsRunWriter::note_undelivered(std::vector<Undelivered> all) {
  const std::lock_guard lock(mutex_);
  undelivered_ = std::move(all);
}

std::optional<std::vector<std::vector<NodeEntry>>> AsRunWriter::take_undelivered() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock ? std::exchange(recalled_, {}) : std::nullopt;
}

void AsRunWriter::recall_undelivered(const std::stop_token& stop) {
  std::vector<std::vector<NodeEntry>> found;
  try {
    found = files_.recall_undelivered(kRecalledBytes, stop);
  } catch (const std::system_error&) {
    // They stay in the edge's own record, and the next write reports the disk.
    found.clear();
  }
  const std::lock_guard lock(mutex_);
  recalled_ = std::move(found);
}

std::optional<std::string> AsRunWriter::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void AsRunWriter::run(const std::stop_token& stop) {
  std::condition_variable_any sleeper;
  std::vector<NodeEntry> batch;
  std::optional<std::vector<Undelivered>> undelivered;
  bool has_recalled = false;
  for (bool last = false; !last;) {
    std::deque<NodeEntry> taken;
    std::unique_lock lock(mutex_);
    sleeper.wait_for(lock, stop, kWriteEvery, [] { return false; });
    last = stop.stop_requested();
    // In an upgrade, the old process first finishes its files and the folder's head.
    if (!last && *is_predecessor_running()) continue;
    if (batch.empty() || last) taken.swap(waiting_);
    const std::optional<Credentials> key = std::exchange(next_key_, {});
    if (undelivered_) undelivered = std::exchange(undelivered_, {});
    lock.unlock();

    if (key) files_.change_key(*key);
    std::ranges::move(taken, std::back_inserter(batch));
    size_t written = 0;
    std::optional<std::string> trouble;
    try {
      files_.append(batch);
      written = std::exchange(batch, {}).size();
      if (undelivered) files_.note_undelivered(*undelivered);
      undelivered.reset();
    } catch (const std::exception& error) {
      trouble = std::string("the as-run record is not being kept: ") + error.what();
    }
    lock.lock();
    stored_ += written;
    trouble_ = std::move(trouble);
    lock.unlock();
    if (!last && !std::exchange(has_recalled, true)) recall_undelivered(stop);
    if (!last) recall_next(stop);
  }
  files_.close();
}

}  // namespace lockstep
