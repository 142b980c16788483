#include "app/record/as_run_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <ranges>

#include "app/record/as_run_line.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// Nearly all entries are dated within a week of the source's date.
constexpr size_t kMaxOpenDays = 32;

std::string day_of(UtcTime time) {
  const std::string text = utc_text(time);
  return text.substr(0, text.find('T'));
}

}  // namespace

fs::path as_run_folder(const fs::path& state_dir) { return state_dir / "as-run"; }

AsRunFiles::AsRunFiles(fs::path folder, const Credentials& signer)
    : folder_(std::move(folder)),
      // A source of named feeds has a signing key for each, and none of its own.
      signer_(signer.certificate.can_sign() || signer.feeds.empty()
                  ? signer
                  : signer.for_feed(signer.feeds.front().feed).value()) {}

bool AsRunFiles::File::is_intact() const {
  const std::uint64_t size = size_of(path);
  return fs::exists(seal_path(path)) && size >= seal.written.length && size <= seal.intended.length;
}

// A key vouches only for what was here before it, so it does this once, and a file that an earlier
// key would not vouch for gains nothing by the change.
void AsRunFiles::inherit() {
  const Certificate& own = signer_.certificate;
  const std::vector<Inheritance> earlier = read_inheritances(folder_);
  const auto own_list = std::ranges::find(earlier, own, &Inheritance::signer);
  if (own_list != earlier.end()) {
    inherited_ = *own_list;
    return;
  }
  std::map<fs::path, AsRunSeal> seals;
  // This node's keys that have had their turn to vouch.
  std::vector<Certificate> keys;
  for (const fs::path& path : as_run_files_in(folder_)) {
    const std::optional<AsRunSeal> seal = read_seal(path);
    if (!seal) continue;
    seals[path] = *seal;
    if (AsRunName(path).version > 2 && seal->signer.name == own.name &&
        std::ranges::count(keys, seal->signer) == 0)
      keys.push_back(seal->signer);
  }
  Inheritance found;
  if (std::ranges::count(keys, own) > 0) seals.clear();
  for (const auto& [path, seal] : seals) {
    const auto would_have_listed = [&its = seal.signer](const Certificate& key) {
      return key.name != its.name || key.issued > its.issued;
    };
    const auto lists_it = [&keys, &file = path, &its = seal](const Inheritance& one) {
      return std::ranges::count(keys, one.signer) > 0 && one.holds(file, its);
    };
    if (seal.signer != own &&
        (std::ranges::none_of(keys, would_have_listed) || std::ranges::any_of(earlier, lists_it))) {
      found.files.push_back({path.filename(), seal.intended, size_of(path)});
    }
  }
  if (!found.files.empty()) write_inheritance(folder_, found, signer_);
  inherited_ = std::move(found);
}

bool AsRunFiles::is_own(const fs::path& file, const AsRunSeal& seal) const {
  return seal.signer == signer_.certificate || (inherited_ && inherited_->holds(file, seal));
}

AsRunFiles::File& AsRunFiles::file_for(const std::string& day) {
  if (const auto open = days_.find(day); open != days_.end()) {
    const File& file = open->second;
    if (file.is_intact()) return open->second;
    // If an older copy was put over it, with its seal, the loss must still show.
    if (fs::exists(file.path) && fs::exists(seal_path(file.path))) {
      write_seal(file.path, file.seal, signer_);
    }
  }
  if (days_.size() >= kMaxOpenDays) days_.erase(days_.begin());
  return days_[day] = begin_file(day);
}

AsRunFiles::File AsRunFiles::begin_file(const std::string& day) {
  File file;
  unsigned highest = 0;
  unsigned highest_own = 0;
  for (const fs::path& path : as_run_files_in(folder_)) {
    const AsRunName name(path);
    // A restored backup is whole in itself, and is never written to.
    if (name.day != day || path != folder_ / path.filename()) continue;
    highest = std::max(highest, name.number);
    const std::optional<AsRunSeal> seal = read_seal(path);
    if (seal && name.number > highest_own && is_own(path, *seal)) {
      highest_own = name.number;
      file.seal.earlier = EarlierFile{path.filename(), seal->signer.key, seal->written.length};
    }
  }
  // Once this file is there, a day that was removed whole would look removed in part.
  if (highest == 0) renew_head();
  file.path =
      folder_ / fmt::format("{}.{}.{:08x}.v4.jsonl", day, highest + 1, std::random_device{}());
  return file;
}

// This vouches for no more than the old seal did. If that names a later file which has been
// removed, it goes on naming it.
void AsRunFiles::point_to(const File& file) {
  if (!file.seal.earlier) return;
  const fs::path path = folder_ / file.seal.earlier->name;
  std::optional<AsRunSeal> seal = read_seal(path);
  if (!seal || AsRunName(path).version < 3 || !seal->later.empty()) return;
  const Credentials sealer =
      seal->signer == signer_.certificate ? signer_ : former_signer_.value_or(signer_);
  if (seal->signer != sealer.certificate) return;
  seal->later = file.path.filename();
  // One that came from a backup may be shorter or longer than its seal.
  seal->is_closed = seal->is_closed || File{path, *seal}.is_intact();
  write_seal(path, *seal, sealer);
}

// A file that has been removed stays in it, unless its whole day has gone and a later one is left.
void AsRunFiles::renew_head(const std::string& new_file) {
  const std::optional<RecordHead> stored = read_head(folder_);
  bool is_genuine = stored && stored->authority == signer_.authority &&
                    stored->signer.name == signer_.certificate.name;
  std::set<std::string> files(head_.files.begin(), head_.files.end());
  std::set<std::string> days;
  std::string needed_until;
  for (const fs::path& path : as_run_files_in(folder_)) {
    if (path != folder_ / path.filename()) continue;
    days.insert(AsRunName(path).day);
    const std::optional<AsRunSeal> seal = is_genuine ? std::nullopt : read_seal(path);
    if (!seal || !is_own(path, *seal)) continue;
    is_genuine = stored && stored->signer == seal->signer;
    if (needs_head(path, *seal)) needed_until = std::max(needed_until, AsRunName(path).day);
  }
  if (is_genuine) {
    files.insert(stored.value().files.begin(), stored.value().files.end());
    head_.broken_until = std::max(head_.broken_until, stored.value().broken_until);
  } else if (head_.files.empty()) {
    head_.broken_until = needed_until;
  }
  if (!new_file.empty()) files.insert(new_file);
  std::erase_if(files, [&](const std::string& name) {
    const std::string day = AsRunName(name).day;
    return !days.contains(day) && days.upper_bound(day) != days.end();
  });
  head_.files.assign(files.begin(), files.end());
  if (!files.empty()) write_head(folder_, head_, signer_);
}

void AsRunFiles::write(File& file, const std::vector<const NodeEntry*>& entries) {
  AsRunSeal seal = file.seal;
  seal.intended = seal.written;
  std::string text;
  const auto add = [&](const std::string& line) {
    seal.intended.add_line(line);
    text.append(line).push_back('\n');
  };
  for (const NodeEntry* named : entries) {
    add(as_run_line(*named));
    seal.reach = std::max(seal.reach, named->entry.to);
  }
  add(stamp_line(file.path, seal.intended, signer_));
  // What a failed write has left must go before the seal that allowed it does.
  if (size_of(file.path) > seal.written.length) write_durably(file.path, seal.written.length, {});
  write_seal(file.path, seal, signer_);
  file.seal = seal;
  if (seal.written.length == 0) {
    point_to(file);
    renew_head(file.path.filename());
  }
  write_durably(file.path, seal.written.length, text);
  file.seal.written = seal.intended;
  write_seal(file.path, file.seal, signer_);
}

// An entry goes into the files of the days on which it starts and ends.
void AsRunFiles::append(std::span<const NodeEntry> entries) {
  if (entries.empty() && days_to_follow_.empty() && (inherited_ || !fs::exists(folder_))) return;
  std::map<std::string, std::vector<const NodeEntry*>> days;
  for (const std::string& day : days_to_follow_) days[day];
  for (const NodeEntry& named : entries) {
    for (const std::string& day : std::set{day_of(named.entry.from), day_of(named.entry.to)}) {
      days[day].push_back(&named);
    }
  }
  fs::create_directories(folder_);
  if (!inherited_) {
    inherit();
    renew_head();
  }
  // A failed batch is tried again whole. A new file is the likelier to fail, so it goes first, and
  // an open one does not get the same lines at each try.
  for (auto day = days.begin(); day != days.end();) {
    const auto open = days_.find(day->first);
    const bool is_new = open == days_.end() || open->second.seal.written.length == 0;
    if (is_new) write(file_for(day->first), day->second);
    day = is_new ? days.erase(day) : std::next(day);
  }
  for (const auto& [day, its_entries] : days) write(file_for(day), its_entries);
  days_to_follow_.clear();
}

void AsRunFiles::read_back(std::uint64_t bytes, const std::stop_token& stop,
                           const std::function<bool(const NodeEntry&)>& is_wanted,
                           const std::function<bool(std::vector<NodeEntry>)>& take) const {
  if (!fs::exists(folder_)) return;
  // By the time of writing, since entries may bear any date.
  std::multimap<fs::file_time_type, fs::path, std::greater<>> files;
  for (const fs::path& path : as_run_files_in(folder_)) {
    if (fs::exists(path)) files.emplace(fs::last_write_time(path), path);
  }
  for (const auto& [written_at, path] : files) {
    const std::optional<AsRunSeal> seal = bytes > 0 ? read_seal(path) : std::nullopt;
    if (!seal || !is_own(path, *seal) || seal->signer.role != signer_.certificate.role) continue;
    const std::uint64_t taken = std::min(bytes, seal->written.length);
    std::vector<NodeEntry> tail;
    std::ifstream file(path);
    FileMark mark;
    for (std::string line; mark.length < seal->written.length && !stop.stop_requested() &&
                           std::getline(file, line);) {
      mark.add_line(line);
      if (mark.length <= seal->written.length - taken || looks_like_stamp(line)) continue;
      if (auto named = parse_as_run_line(line); named && is_wanted(*named))
        tail.push_back(*std::move(named));
    }
    if (mark != seal->written) continue;
    bytes -= taken;
    if (!take(std::move(tail))) return;
  }
}

std::vector<NodeEntry> AsRunFiles::recall(const std::string& feed, std::uint64_t bytes,
                                          const std::stop_token& stop) const {
  std::vector<NodeEntry> entries;
  const auto is_wanted = [&](const NodeEntry& named) { return named.feed == feed; };
  read_back(bytes, stop, is_wanted, [&](std::vector<NodeEntry> tail) {
    std::ranges::move(std::views::reverse(tail), std::back_inserter(entries));
    return true;
  });
  std::ranges::reverse(entries);
  return entries;
}

void AsRunFiles::note_undelivered(const std::vector<Undelivered>& all) {
  fs::create_directories(folder_);
  write_undelivered(folder_, all, signer_);
}

std::vector<std::vector<NodeEntry>> AsRunFiles::recall_undelivered(
    std::uint64_t bytes, const std::stop_token& stop) const {
  const std::vector<Undelivered> all = read_undelivered(folder_, signer_.certificate);
  if (all.empty()) return {};
  std::vector<std::map<std::uint64_t, NodeEntry>> found(all.size());
  // Those of which no older file can have any.
  std::set<size_t> complete;
  const auto place_of = [&](const NodeEntry& named) -> size_t {
    return std::ranges::find_if(all, [&](const auto& one) { return one.is_of(named); }) -
           all.begin();
  };
  const auto is_wanted = [&](const NodeEntry& named) {
    const size_t place = place_of(named);
    if (place == all.size()) return false;
    if (named.number <= all[place].oldest) complete.insert(place);
    return named.number >= all[place].oldest;
  };
  read_back(bytes, stop, is_wanted, [&](const std::vector<NodeEntry>& tail) {
    for (const NodeEntry& named : tail) found[place_of(named)].emplace(named.number, named);
    return complete.size() < all.size();
  });
  std::vector<std::vector<NodeEntry>> lists;
  for (auto& entries : found) {
    if (!entries.empty())
      std::ranges::move(std::views::values(entries), std::back_inserter(lists.emplace_back()));
  }
  return lists;
}

void AsRunFiles::change_key(const Credentials& signer) {
  AsRunFiles next(folder_, signer);
  // A key that has sealed nothing has no file to point from.
  next.former_signer_ = days_.empty() && former_signer_ ? *former_signer_ : signer_;
  next.head_ = head_;
  next.days_to_follow_ = days_to_follow_;
  for (const auto& [day, file] : days_) next.days_to_follow_.insert(day);
  close();
  *this = std::move(next);
}

void AsRunFiles::close() {
  for (auto& [day, file] : std::exchange(days_, {})) {
    try {
      file.seal.is_closed = true;
      if (file.is_intact()) write_seal(file.path, file.seal, signer_);
    } catch (const std::system_error&) {
      // It is then as after a kill, which loses nothing that was written.
      continue;
    }
  }
}

}  // namespace lockstep
