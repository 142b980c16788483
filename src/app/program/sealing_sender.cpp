#include "app/program/sealing_sender.h"

#include <algorithm>

#include "core/link/links.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// The host queues nothing behind a batch that is older. Turns that were paced apart would
/// otherwise leave in one burst, and the queue would look like a full line to those who measure it.
constexpr Duration kLongestLag = 5ms;
constexpr size_t kMostQueued = 32;
/// For the watchdog.
constexpr Duration kLongestSleep = 250ms;

}  // namespace

void SealingSender::Batch::clear() {
  datagrams.clear();
  unsealed.clear();
}

void SealingSender::stop_thread() {
  uses_thread_ = false;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

MutableBytes SealingSender::add(const Address& to, size_t size, const Origin& from, size_t most) {
  if (!open_->datagrams.can_take(to, size, from)) dispatch(false);
  return open_->datagrams.add(to, size, from, most);
}

void SealingSender::seal(const Cipher& key, MutableBytes datagrams, size_t size) {
  open_->unsealed.push_back({key, datagrams, size});
}

void SealingSender::flush() { dispatch(true); }

void SealingSender::dispatch(bool is_flush) {
  open_->is_flush = is_flush;
  const bool is_empty = open_->datagrams.runs().empty();
  std::unique_lock lock(mutex_);
  has_sent_.wait(lock, [&] {
    return is_empty || queued_.empty() ||
           (queued_.size() < kMostQueued && local_now() < queued_.front()->queued_at + kLongestLag);
  });
  if (std::exchange(has_rung_, false)) doorbell_.clear();
  for (std::unique_ptr<Batch>& batch : sent_) {
    batch->clear();
    spare_.push_back(std::move(batch));
  }
  sent_.clear();

  if (queued_.empty() && (is_empty || !uses_thread_)) {
    send(*open_);
    note_outcome();
    open_->clear();
  } else if (!is_empty) {
    open_->queued_at = local_now();
    queued_.push_back(std::move(open_));
    lock.unlock();
    has_work_.notify_one();
    if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
    open_ = std::move(spare_.back());
    spare_.pop_back();
  }
}

void SealingSender::send(Batch& batch) {
  if (batch.is_flush) sender_.flush();
  for (Unsealed& unsealed : batch.unsealed)
    seal_datagrams(unsealed.key, unsealed.datagrams, unsealed.size);
  sender_.send(batch.datagrams);
}

void SealingSender::note_outcome() {
  failures_ += sender_.take_failures();
  full_ = sender_.full_ways();
  is_any_full_ = !full_.empty();
}

void SealingSender::work(Watchdog& watchdog) {
  std::unique_lock lock(mutex_);
  while (!queued_.empty() || !is_stopping_) {
    watchdog.check_in();
    if (queued_.empty()) {
      has_work_.wait_for(lock, kLongestSleep);
      continue;
    }
    Batch& batch = *queued_.front();
    lock.unlock();
    const LocalTime began = local_now();
    send(batch);
    thread_time_ += (local_now() - began).count();
    lock.lock();
    note_outcome();
    sent_.push_back(std::move(queued_.front()));
    queued_.pop_front();
    if (queued_.empty() && !full_.empty() && !std::exchange(has_rung_, true)) doorbell_.ring();
    has_sent_.notify_one();
  }
}

void SealingSender::watch(std::vector<pollfd>& watched) const {
  const std::scoped_lock lock(mutex_);
  if (queued_.empty()) {
    sender_.watch(watched);
  } else {
    watched.push_back({.fd = doorbell_.fd(), .events = POLLIN});
  }
}

bool SealingSender::is_full(const Address& to, const Origin& from) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::binary_search(full_, UdpSender::Way(to, from));
}

SendFailures SealingSender::take_failures() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(failures_, {});
}

}  // namespace lockstep
