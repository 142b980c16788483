#include "core/tree/children.h"

namespace lockstep {
namespace {

constexpr Duration kGoneAfter = 1s;
/// Until then its link numbers carry on, should it come back.
constexpr Duration kForgetAfter = 5s;
constexpr Duration kRelayHeardWithin = 150ms;
constexpr Duration kCatchingUp = 500ms;
constexpr double kAssumedLoss = 0.05;
constexpr double kMostBareLoad = 0.97;
constexpr size_t kListedStandbys = 6;

}  // namespace

Children::Children(TreeContext& context, const Directory& directory, const Supply& supply)
    : context_(context), directory_(directory), supply_(supply) {}

Child* Children::find(NodeId id) {
  const auto found = children_.find(id);
  return found == children_.end() ? nullptr : &found->second;
}

void Children::remove(NodeId id) {
  std::erase_if(active_, [id](const Child* child) { return child->id == id; });
  children_.erase(id);
}

std::vector<Child*> Children::served() const {
  std::vector<Child*> children;
  std::ranges::copy_if(active_, std::back_inserter(children), &Child::is_served);
  return children;
}

bool Children::is_open_to(NodeId asker) const {
  return supply_.ready && !draining_ && std::ranges::count(supply_.path, asker) == 0;
}

unsigned Children::spare_for(NodeId asker, Role role) const {
  const bool is_kept_for_relays =
      context_.role == Role::kSource && role == Role::kEdge && directory_.relay_count() > 0;
  return is_open_to(asker) && !is_kept_for_relays ? capacity_.spare(role) : 0;
}

bool Children::admits(LocalTime now, const Child& child, Request request) const {
  if (spare_for(child.id, child.role) > 0) return true;
  if (request != Request::kInsist || !is_open_to(child.id)) return false;
  const bool feeds_relays = std::ranges::any_of(active_, [&](const Child* other) {
    return other->is_served() && other->role == Role::kRelay &&
           now < other->link.feedback_at() + kRelayHeardWithin;
  });
  // In a takeover every edge sees the new source ahead of its relay. Letting them in would take the
  // uplink that the relays need to catch up, and so starve all the other edges.
  if (context_.role == Role::kSource && child.role == Role::kEdge && feeds_relays) {
    const bool is_catching_up =
        epoch_ != context_.feed.record()->epoch() || now < epoch_began_at_ + kCatchingUp;
    return !is_catching_up && capacity_.spare(Role::kEdge) > 0;
  }
  return capacity_.bare_load() + capacity_.bare_share(kAssumedLoss) < kMostBareLoad;
}

Child* Children::handle_feedback(LocalTime now, const Peer& from, const Feedback& feedback) {
  Child* child = find(from.id);
  if (child == nullptr) {
    child =
        &children_.emplace(from.id, Child{from.id, from.role(), {from.id, feedback}}).first->second;
  }
  if (!child->link.accept_in_order(now, feedback)) return nullptr;
  child->link.note_address(from.address);

  const bool wants_feed =
      feedback.request == Request::kSubscribe || feedback.request == Request::kInsist;
  const bool was_served = child->is_served();
  const bool is_served = wants_feed && (was_served || admits(now, *child, feedback.request));
  if (is_served || feedback.request == Request::kHedge) {
    child->link.serve(now, context_.feed, feedback, is_served);
  } else {
    child->link.stop();
  }
  if (was_served && is_served) return child;

  child->standing = is_served    ? Standing::kServed
                    : wants_feed ? Standing::kRefused
                                 : Standing::kStranger;
  child->has_news = wants_feed;
  if (is_served) {
    child->admitted_at = now;
    child->steady_loss = kAssumedLoss;
    capacity_.add(child->role, kAssumedLoss);
    ++served_count_;
  }
  if (std::ranges::find(active_, child) == active_.end()) active_.push_back(child);
  return child;
}

Capacity Children::unused_capacity() const {
  return {context_.role, context_.uplink_ceiling_bps, context_.feed.beacon()->bits_per_second};
}

void Children::take_stock(LocalTime now) {
  const Epoch epoch = context_.feed.record()->epoch();
  if (std::exchange(epoch_, epoch) != epoch) epoch_began_at_ = now;
  std::erase_if(active_, [&](Child* child) {
    if (now < child->link.feedback_at() + kGoneAfter) return false;
    child->link.stop();
    child->standing = Standing::kStranger;
    return true;
  });
  std::erase_if(children_, [&](const auto& entry) {
    return now > entry.second.link.feedback_at() + kForgetAfter;
  });

  const std::vector<Child*> children = served();
  served_count_ = children.size();
  capacity_ = unused_capacity();
  for (Child* child : children) {
    const double loss = child->link.service().terms.loss_percent / 100.0;
    child->steady_loss += (loss - child->steady_loss) / 50;
    capacity_.add(child->role, child->steady_loss);
  }
  shed_load(now, children);
  rank_siblings(children);
}

void Children::shed_load(LocalTime now, std::vector<Child*> children) {
  // Relays stay before edges, and the earlier before the later.
  std::ranges::sort(children, {}, [](const Child* child) {
    return std::tuple(child->role == Role::kEdge, child->admitted_at, child->id);
  });
  overloaded_since_ = capacity_.bare_load() > 1 ? std::min(overloaded_since_, now) : kNever;

  Capacity kept = unused_capacity();
  for (Child* child : children) {
    kept.add(child->role, child->steady_loss);
    const bool is_first = child == children.front();
    // The margin keeps a child that only just fitted from being sent to and fro.
    const bool is_excess = !is_first && kept.comfortable_load(Role::kEdge, true) > 1.1;
    child->standing = draining_ || is_excess ? Standing::kAskedToLeave : Standing::kServed;
    if (!is_first && kept.bare_load() > 1 && now > overloaded_since_ + 1s) {
      child->link.stop();
      child->standing = Standing::kRefused;
      child->has_news = true;
    }
  }
}

void Children::rank_siblings(std::vector<Child*> children) {
  std::ranges::sort(children, std::greater{},
                    [](const Child* child) { return std::pair(child->regret, child->id); });
  std::map<NodeId, std::uint16_t> shares;
  for (Child* child : children) child->ahead = shares[child->standby]++;
  shares.erase(NodeId{});

  siblings_ = {.total = static_cast<std::uint16_t>(children.size())};
  for (const auto& [standby, count] : shares) siblings_.shares.push_back({standby, count});
  std::ranges::stable_sort(siblings_.shares, std::greater{}, &Siblings::Share::children);
  siblings_.shares.resize(std::min(siblings_.shares.size(), kListedStandbys));
}

}  // namespace lockstep
