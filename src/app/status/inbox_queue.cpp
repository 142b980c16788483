#include "app/status/inbox_queue.h"

namespace lockstep {
namespace {

/// An absence is told once, with the viewpoint of its own turn.
bool can_join(const Inbox& earlier, const Inbox& later) {
  return !earlier.viewpoint.absence && earlier.is_closed == later.is_closed;
}

/// Entries cannot be made again. The later inbox says all else anew, but for the messages of other
/// nodes, which their senders repeat.
void join(Inbox& earlier, Inbox later) {
  std::ranges::move(later.own.entries, std::back_inserter(earlier.own.entries));
  later.own.entries = std::move(earlier.own.entries);
  later.own.first_entry = earlier.own.first_entry;
  earlier = std::move(later);
}

}  // namespace

void InboxQueue::add(Desk desk, Inbox inbox) {
  if (inboxes_.size() >= kMostApart) {
    const auto [newest, is_first] = newest_.try_emplace(desk);
    if (Inbox& last = inboxes_[newest->second].second; !is_first && can_join(last, inbox))
      return join(last, std::move(inbox));
    newest->second = inboxes_.size();
  }
  inboxes_.emplace_back(desk, std::move(inbox));
}

void InboxQueue::take(InboxQueue& later) {
  if (empty()) return std::swap(*this, later);
  for (auto& [desk, inbox] : later.inboxes_) add(desk, std::move(inbox));
  later.inboxes_.clear();
  later.newest_.clear();
}

}  // namespace lockstep
