#include "app/program/opening_receiver.h"

#include <cstring>

#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// Beyond this the kernel's buffer fills, as it does without the thread.
constexpr size_t kMostReady = 64;
/// Between two emptyings of the socket. To wake for each packet would cost more than to read it.
constexpr Duration kRest = 500us;
/// On a silent socket, the thread finds out within this that it is to stop.
constexpr int kLongestPollMs = 5;
/// For the watchdog.
constexpr Duration kLongestSleep = 250ms;
/// Another processor has written the datagrams, so their heads are asked for this far ahead.
constexpr size_t kPrefetched = 8;

}  // namespace

OpeningReceiver::OpeningReceiver(const UdpSocket& socket)
    : socket_(socket.descriptor()), receiver_(socket) {}

bool OpeningReceiver::use_thread(const std::optional<SpareThread::Terms>& terms) {
  const bool is_wanted = terms && thread_.start(*terms);
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_wanted_, is_wanted) == is_wanted || !is_wanted) return is_wanted;
  is_reading_ = true;
  has_receiver_ = false;
  changed_.notify_one();
  return true;
}

void OpeningReceiver::stop_thread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
  is_reading_ = false;
}

void OpeningReceiver::begin_turn() {
  const auto used = std::span(taken_).first(taken_.size() - (rest_.empty() ? 0 : 1));
  if (used.empty()) return;
  const std::scoped_lock lock(mutex_);
  std::ranges::move(used, std::back_inserter(spare_));
  std::erase(taken_, nullptr);
}

OpeningReceiver::Arrival OpeningReceiver::next(const Lender& lender) {
  if (has_receiver_ || (rest_.empty() && !take_batch())) {
    if (!has_receiver_) return {};
    const ReceivedDatagram* datagram = receiver_.next();
    return {.datagram = datagram, .lasts = receiver_.is_in_last_batch()};
  }
  if (rest_.size() > 2 * kPrefetched) __builtin_prefetch(&rest_[2 * kPrefetched].datagram.bytes);
  if (rest_.size() > kPrefetched) __builtin_prefetch(rest_[kPrefetched].datagram.bytes.data());
  const Entry& entry = rest_.front();
  rest_ = rest_.subspan(1);
  if (entry.opened_by == KeySerial::kNone) borrow_key(entry.datagram.bytes, lender);
  return {&entry.datagram, entry.opened_by, /*lasts=*/true};
}

bool OpeningReceiver::take_batch() {
  const std::scoped_lock lock(mutex_);
  if (ready_.empty()) {
    if (std::exchange(has_rung_, false)) doorbell_.clear();
    has_receiver_ = !is_reading_;
    return false;
  }
  if (ready_.size() == kMostReady) changed_.notify_one();
  rest_ = taken_.emplace_back(std::move(ready_.front()))->entries;
  ready_.pop_front();
  return true;
}

void OpeningReceiver::borrow_key(ByteView datagram, const Lender& lender) {
  const std::optional<std::uint32_t> index = session_index_of(datagram);
  if (!index || borrowed_.contains(*index)) return;
  std::optional<LentKey> key = lender(*index);
  if (!key) return;
  borrowed_.insert(*index);
  const std::scoped_lock lock(mutex_);
  new_keys_.emplace_back(*index, *std::move(key));
}

void OpeningReceiver::forget_keys() {
  if (borrowed_.empty()) return;
  borrowed_.clear();
  const std::scoped_lock lock(mutex_);
  new_keys_.clear();
  forgets_keys_ = true;
}

void OpeningReceiver::watch(std::vector<pollfd>& watched) const {
  watched.push_back({.fd = has_receiver_ ? socket_ : doorbell_.fd(), .events = POLLIN});
}

void OpeningReceiver::work(Watchdog& watchdog) {
  const auto ring = [this] {
    if (!std::exchange(has_rung_, true)) doorbell_.ring();
  };
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    watchdog.check_in();
    if (std::exchange(forgets_keys_, false)) keys_.clear();
    for (auto& [index, key] : new_keys_) keys_.insert_or_assign(index, std::move(key));
    new_keys_.clear();
    if (!is_wanted_ && std::exchange(is_reading_, false)) ring();
    if (!is_reading_ || ready_.size() == kMostReady) {
      changed_.wait_for(lock, kLongestSleep);
      continue;
    }
    if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
    std::unique_ptr<Batch> batch = std::move(spare_.back());
    spare_.pop_back();

    lock.unlock();
    const LocalTime began = local_now();
    const bool has_more = fill(*batch);
    thread_time_ += (local_now() - began).count();
    const bool is_silent = batch->entries.empty();
    lock.lock();

    if (is_silent) {
      spare_.push_back(std::move(batch));
    } else {
      ready_.push_back(std::move(batch));
      ring();
    }
    if (has_more) continue;
    lock.unlock();
    if (pollfd readable{.fd = socket_, .events = POLLIN}; is_silent) {
      poll(&readable, 1, kLongestPollMs);
    } else {
      sleep_until(began + kRest);
    }
    lock.lock();
  }
}

bool OpeningReceiver::fill(Batch& batch) {
  batch.entries.clear();
  for (size_t used = 0; used < Batch::kFullBytes && batch.entries.size() < Batch::kMostEntries;) {
    const ReceivedDatagram* datagram = receiver_.next();
    if (datagram == nullptr) return false;
    const ByteView sealed = datagram->bytes;
    const MutableBytes copy(batch.memory->data() + used, sealed.size());
    used += copy.size();
    Entry& entry = batch.entries.emplace_back(Entry{*datagram});
    entry.datagram.bytes = copy;
    std::memcpy(copy.data(), sealed.data(), sealed.size());
    const std::optional<std::uint32_t> index = session_index_of(sealed);
    const auto key = index ? keys_.find(*index) : keys_.end();
    if (key == keys_.end()) continue;
    if (open_datagram(key->second.cipher, copy)) {
      entry.opened_by = key->second.serial;
    } else {
      // The links count it as forged, unless a newer session has the index.
      std::memcpy(copy.data(), sealed.data(), sealed.size());
    }
  }
  return true;
}

}  // namespace lockstep
