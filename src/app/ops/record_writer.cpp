#include "app/ops/record_writer.h"

#include <vector>

#include "app/ops/record_file.h"

namespace lockstep {
namespace {

/// Eight minutes of a thousand sites.
constexpr size_t kMaxWaiting = 50'000;
constexpr Duration kWriteEvery = 1s;

}  // namespace

RecordWriter::RecordWriter(std::filesystem::path folder)
    : folder_(std::move(folder)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void RecordWriter::add(SiteEntry entry) {
  const std::lock_guard lock(mutex_);
  if (waiting_.size() < kMaxWaiting) {
    waiting_.push_back(std::move(entry));
  } else if (!trouble_) {
    trouble_ = "the as-run record is losing entries: its disk is too slow";
  }
}

std::optional<std::string> RecordWriter::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void RecordWriter::run(const std::stop_token& stop) {
  std::condition_variable_any sleeper;
  std::vector<SiteEntry> batch;
  for (bool last = false; !last;) {
    std::deque<SiteEntry> taken;
    std::unique_lock lock(mutex_);
    sleeper.wait_for(lock, stop, kWriteEvery, [] { return false; });
    last = stop.stop_requested();
    if (batch.empty() || last) taken.swap(waiting_);
    lock.unlock();

    std::ranges::move(taken, std::back_inserter(batch));
    if (batch.empty()) continue;
    std::optional<std::string> trouble;
    try {
      append_entries(folder_, batch);
      batch = {};
    } catch (const std::exception& error) {
      trouble = std::string("the as-run record is not being kept: ") + error.what();
    }
    lock.lock();
    trouble_ = std::move(trouble);
  }
}

}  // namespace lockstep
