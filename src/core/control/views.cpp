#include "core/control/views.h"

#include <algorithm>
#include <bit>

#include "core/base/taker_name.h"

namespace lockstep {
namespace {

/// A change of one fact sends an edge about this many again.
constexpr size_t kFactsInAPiece = 48;

Digest digest_of_list(const std::vector<Digest>& pieces) { return digest_of(pack(pieces)); }

Digest root_of(const std::vector<Digest>& common, const Digest& tree) {
  return digest_of(pack(common, tree));
}

bool is_pin(std::string_view key) { return fact::word(key, 2) == fact::word_for(RecordKind::kPin); }

}  // namespace

// Every server must come to the same bytes, so a change to what is chosen here needs a new level of
// the wire.
class Views::Builder {
 public:
  Builder(const FactMap& facts, Views& views) : facts_(facts), views_(views) {
    // The ends are worked out here, since an edge is not told of the match that ends another.
    for (Rights::Match& match : matches_in_force(facts)) {
      const Rights::Match& kept = matches_[match.name] = match;
      for (const std::string& feed : kept.feeds) matches_by_feed_[feed].push_back(&kept);
    }
  }

  void build() {
    Selection common;
    for (const std::string_view prefix : {fact::kForAll, fact::kPlan}) select(common, prefix);
    select_controls(common, kEvery);
    views_.common_ = cut(common);
    const Share& of_everyone = share_of(std::string(kEvery));
    std::ranges::copy(of_everyone.pieces, std::back_inserter(views_.common_));

    const Rights table = table_in(facts_).value_or(Rights{});
    // An edge enforces the rights of the takers that it carries, so it is told of those too.
    std::map<std::string, std::set<std::string>> holders;
    for (const auto& [host, names] : table.holders_by_edge())
      holders[std::string(carrier_of(host))].insert(names.begin(), names.end());
    select_own(table);
    for (const auto& [edge, names] : holders) own_[edge];
    own_.erase(std::string(kEvery));

    const std::set<std::string> none;
    const auto salt = facts_.get<std::uint64_t>(fact::kSalt).value_or(0);
    for (auto& [edge, own] : own_) {
      std::vector<const Share*> shares{&of_everyone};
      std::vector<Digest>& pieces = views_.own_[edge];
      for (const std::string& holder : holders.contains(edge) ? holders.at(edge) : none) {
        shares.push_back(&share_of(holder));
        std::ranges::copy(shares.back()->pieces, std::back_inserter(pieces));
      }
      // A pin names a feed, which may be none of this edge's.
      std::erase_if(own, [&](const auto& one) {
        const std::string_view feed = fact::word(one.first, 1);
        return one.first.starts_with(fact::kControl) && feed != kEvery &&
               std::ranges::none_of(shares,
                                    [feed](const Share* share) { return share->has(feed); });
      });
      own[std::string(fact::kSalt)] = pack(digest_of(pack(salt, edge)));
      std::ranges::copy(cut(own), std::back_inserter(pieces));
    }
  }

 private:
  using Selection = std::map<std::string, Bytes>;
  /// What goes with one holder's grants.
  struct Share {
    std::vector<Digest> pieces;
    std::set<std::string, std::less<>> feeds;

    [[nodiscard]] bool has(std::string_view feed) const {
      return feeds.contains(feed) || feeds.contains(kEvery);
    }
  };

  Selection& own_of(std::string_view host) { return own_[std::string(carrier_of(host))]; }

  void select(Selection& into, std::string_view prefix) const {
    for (const auto& [key, value] : facts_.under(prefix)) into[key] = *value;
  }

  void select_controls(Selection& into, std::string_view feed) const {
    const std::string prefix =
        feed.empty() ? std::string(fact::kControl) : fact::key(fact::kControl, feed, {});
    for (const auto& [key, value] : facts_.under(prefix)) {
      if (!is_pin(key)) into[key] = *value;
    }
  }

  void select_own(const Rights& table) {
    const auto share_out = [this](std::string_view prefix, size_t word_of_host) {
      for (const auto& [key, value] : facts_.under(prefix)) {
        const std::string_view host = fact::word(key, word_of_host);
        if (!host.empty() && (prefix != fact::kControl || is_pin(key))) own_of(host)[key] = *value;
      }
    };
    share_out(fact::kForHost, 1);
    share_out(fact::kClock, 2);
    share_out(fact::kSite, 3);
    share_out(fact::kControl, 3);
    for (const auto& [key, value] : facts_.under(fact::kGroup)) {
      const std::string member(fact::word(key, 3));
      const auto hosts = facts_.under(fact::key(fact::kSite, member, {}));
      if (hosts.empty()) own_of(member)[key] = *value;
      for (const auto& host : hosts) own_of(fact::word(host.first, 3))[key] = *value;
    }
    own_.erase("");
    for (const Rights::Host& host : table.hosts) {
      if (host.lag > 0ns)
        own_of(host.name)[fact::key(fact::kHost, host.name)] = pack(HostFact{.lag = host.lag});
    }
  }

  /// Those of the feed, without the names of their other feeds.
  void select_matches(Selection& into, const std::string& feed) {
    if (feed == kEvery) {
      for (const auto& [name, match] : matches_) select_match(into, match);
      return;
    }
    for (const Rights::Match* match : matches_by_feed_[feed])
      into[fact::key(fact::kMatch, match->name, feed)] = pack(MatchFact{{feed}, match->period});
  }

  static void select_match(Selection& into, const Rights::Match& match) {
    into[fact::key(fact::kMatch, match.name)] = pack(MatchFact{match.feeds, match.period});
  }

  const Share& share_of(const std::string& holder) {
    const auto [place, is_new] = shares_.try_emplace(holder);
    const std::string key = fact::key(fact::kGrants, holder);
    if (!is_new) return place->second;
    const bool is_open = holder == kEvery && !facts_.contains(fact::kPlan);
    const auto grants = is_open ? GrantsFact{{{holder}}} : facts_.get<GrantsFact>(key);
    if (!grants) return place->second;
    const Bytes packed = pack(*grants);
    const auto [alike, is_first] = shares_by_grants_.try_emplace(digest_of(packed));
    if (is_first) alike->second = share_for(*grants);
    Share& share = place->second = alike->second;
    share.pieces.push_back(cut({{key, packed}}).front());
    return share;
  }

  Share share_for(const GrantsFact& grants) {
    Share share;
    Selection selected;
    for (const GrantsFact::Feed& feed : grants.feeds) {
      if (share.feeds.insert(feed.name).second) select_matches(selected, feed.name);
    }
    for (const std::string& name : grants.matches) {
      const auto match = matches_.find(name);
      if (match == matches_.end()) continue;
      select_match(selected, match->second);
      share.feeds.insert(match->second.feeds.begin(), match->second.feeds.end());
    }
    for (const std::string& feed : share.feeds)
      select_controls(selected, feed == kEvery ? "" : feed);
    if (share.feeds.contains(kEvery)) select(selected, fact::kFeed);
    if (const auto seal = facts_.get<SecretSeed>(fact::kSeal)) {
      for (const auto& [key, value] : facts_.under(fact::kFeed)) {
        const std::string_view feed = fact::word(key, 2);
        if (share.has(feed)) selected[fact::key(fact::kPass, feed)] = pack(pass_for(*seal, feed));
      }
    }
    share.pieces = cut(selected);
    return share;
  }

  /// A fact stays in its piece as others come and go, until their number doubles.
  std::vector<Digest> cut(const Selection& selected) {
    std::vector<std::vector<Edit>> lists(std::bit_ceil(1 + (selected.size() / kFactsInAPiece)));
    for (const auto& [key, value] : selected)
      lists[stable_hash(key) % lists.size()].push_back({key, value});
    std::vector<Digest> names;
    for (const std::vector<Edit>& list : lists) {
      if (list.empty()) continue;
      Bytes piece = pack(list);
      const Digest name = names.emplace_back(digest_of(piece));
      views_.pieces_.try_emplace(name, std::move(piece));
    }
    return names;
  }

  const FactMap& facts_;
  Views& views_;
  std::map<std::string, Rights::Match> matches_;
  std::map<std::string, std::vector<const Rights::Match*>> matches_by_feed_;
  std::map<std::string, Share> shares_;
  std::map<Digest, Share> shares_by_grants_;
  std::map<std::string, Selection> own_;
};

Views::Views(const FactMap& facts) {
  Builder(facts, *this).build();
  std::vector<HashTree::Leaf> leaves;
  leaves.reserve(own_.size());
  for (const auto& [edge, pieces] : own_) leaves.push_back({node_id(edge), digest_of_list(pieces)});
  tree_ = HashTree(std::move(leaves));
}

Digest Views::root() const { return root_of(common_, tree_.root()); }

ViewOutline Views::outline_for(std::string_view edge) const {
  const auto own = own_.find(edge);
  return {common_, own != own_.end() ? own->second : std::vector<Digest>{},
          tree_.way_to(node_id(edge))};
}

std::optional<Digest> ViewOutline::root(std::string_view edge) const {
  const bool is_named = way.leaf && way.leaf->id == node_id(edge);
  if (is_named ? way.leaf->digest != digest_of_list(own) : !own.empty()) return std::nullopt;
  return root_of(common, way.root(node_id(edge)));
}

std::vector<Digest> ViewOutline::pieces() const {
  std::vector<Digest> all = common;
  all.insert(all.end(), own.begin(), own.end());
  return all;
}

}  // namespace lockstep
