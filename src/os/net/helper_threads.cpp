#include "os/net/helper_threads.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <thread>

namespace lockstep {
namespace {

constexpr size_t kFirstThreads = 2;
/// More than a node has names to look up and files to read.
constexpr size_t kMostThreads = 128;

std::atomic<size_t> unfinished = 0;

}  // namespace

class HelperThreads::State : public std::enable_shared_from_this<State> {
 public:
  void add_thread() {
    std::thread([self = shared_from_this()] { self->serve(); }).detach();
    ++threads_;
  }

  void post(std::function<void()> work) {
    std::unique_lock lock(mutex_);
    waiting_.push_back(std::move(work));
    ++unfinished;
    const bool lacks_a_thread = waiting_.size() + busy_ > threads_;
    lock.unlock();
    changed_.notify_one();
    try {
      if (lacks_a_thread && threads_ < kMostThreads) add_thread();
    } catch (const std::system_error&) {
      return;  // The work waits for one of the threads that there are.
    }
  }

  void close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

 private:
  void serve() {
    pthread_setname_np(pthread_self(), "helper");
    while (const std::function<void()> work = take()) {
      work();
      --busy_;
      --unfinished;
    }
  }

  /// Empty once there will be no more.
  std::function<void()> take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !waiting_.empty(); });
    if (waiting_.empty()) return {};
    std::function<void()> work = std::move(waiting_.front());
    waiting_.pop_front();
    ++busy_;
    return work;
  }

  /// Only the owner's thread uses it.
  size_t threads_ = 0;
  std::atomic<size_t> busy_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> waiting_;
  bool closed_ = false;
};

HelperThreads::HelperThreads() : state_(std::make_shared<State>()) {
  for (size_t count = 0; count < kFirstThreads; ++count) state_->add_thread();
}

HelperThreads::~HelperThreads() { state_->close(); }

bool HelperThreads::is_any_work_left() { return unfinished > 0; }

void HelperThreads::post(std::function<void()> work) { state_->post(std::move(work)); }

}  // namespace lockstep
