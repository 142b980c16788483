#include "app/program/mailbox.h"

#include <mutex>
#include <vector>

#include "os/net/doorbell.h"

namespace lockstep {

struct Mailbox::State {
  Doorbell bell;
  std::mutex mutex;
  std::vector<Task> finished;
};

Mailbox::Mailbox(HelperThreads& helpers) : helpers_(helpers), state_(std::make_shared<State>()) {}

void Mailbox::run_aside(std::function<Task()> work) {
  helpers_.run([state = state_, work = std::move(work)] {
    Task task = work();
    {
      const std::scoped_lock lock(state->mutex);
      state->finished.push_back(std::move(task));
    }
    state->bell.ring();
  });
}

int Mailbox::descriptor() const { return state_->bell.fd(); }

void Mailbox::run_finished() {
  state_->bell.clear();
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(state_->mutex);
    tasks.swap(state_->finished);
  }
  for (const Task& task : tasks) task();
}

}  // namespace lockstep
