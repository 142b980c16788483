#include "app/record/as_run_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "app/record/as_run_line.h"
#include "app/record/retention.h"
#include "core/account/spans.h"
#include "core/base/host_name.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// A write shows in a file page by page, so a copy that meets one ends at a multiple of this.
constexpr std::uint64_t kPageBytes = 4096;

std::ifstream open_file(const fs::path& path) {
  std::ifstream file(path);
  checked(file ? 0 : -1, "cannot read " + path.string());
  return file;
}

enum class Agreement : std::uint8_t { kWhole, kShortCopy, kNone };

Agreement agreement_of_empty(const AsRunSeal& seal, bool may_lag) {
  if (seal.written.length == 0) return Agreement::kWhole;
  return may_lag ? Agreement::kShortCopy : Agreement::kNone;
}

/// Passes on the entries that the seal or a stamp proves, and all of a file that was edited.
/// `may_lag` if it may have been copied before it was begun or closed, and its seal after that.
Agreement read_lines(const fs::path& path, const AsRunSeal& seal, bool may_lag,
                     const std::function<void(NodeEntry)>& pass) {
  if (size_of(path) == 0) return agreement_of_empty(seal, may_lag);
  const bool is_closed = seal.is_closed && !(may_lag && size_of(path) < seal.written.length);
  std::ifstream file = open_file(path);
  std::vector<NodeEntry> held;
  FileMark mark;
  std::uint64_t proven = 0;
  const auto release = [&] {
    for (NodeEntry& entry : std::exchange(held, {})) pass(std::move(entry));
    proven = mark.length;
  };
  bool has_written = seal.written == mark;
  std::string stamp;
  FileMark before_stamp;
  for (AsRunLines lines(file); AsRunLines::Line* line = lines.next();) {
    const bool is_a_stamp = looks_like_stamp(line->text);
    if (is_a_stamp) std::tie(stamp, before_stamp) = std::pair(line->text, mark);
    mark.add_line(line->text);
    if (line->entry) held.push_back(std::move(*line->entry));
    // Checking a stamp is slow, and the seal or the last stamp will answer for those before it.
    if (has_written ? mark == seal.intended ||
                          (is_a_stamp && is_stamp(stamp, path, before_stamp, seal.signer))
                    : is_a_stamp || is_closed) {
      release();
    }
    has_written = has_written || mark == seal.written;
  }
  file.clear();
  const auto size = static_cast<std::uint64_t>(file.tellg());
  const bool could_be_a_copy = size == proven || (!is_closed && size % kPageBytes == 0);
  if (has_written && (size <= seal.intended.length || could_be_a_copy)) return Agreement::kWhole;
  if (!has_written && !is_closed && size < seal.written.length && could_be_a_copy &&
      is_stamp(stamp, path, before_stamp, seal.signer)) {
    return Agreement::kShortCopy;
  }
  release();
  return Agreement::kNone;
}

/// A folder's files with their seals, as they were at one moment.
struct Listing {
  struct File {
    fs::path path;
    std::optional<AsRunSeal> seal;
  };

  std::vector<File> files;
  /// By folder.
  std::map<fs::path, std::optional<RecordHead>> heads;
  /// Likewise, whatever the span.
  std::map<fs::path, std::string> newest_days;
  std::string newest_day;
  bool has_later_days = false;
};

Listing listing_of(const fs::path& folder, const std::set<fs::path>& paths, const Span& span) {
  Listing listing;
  listing.heads[head_path(folder).parent_path()];
  for (const fs::path& path : paths) {
    const AsRunName name(path);
    if (parse_utc(name.day)) {
      std::string& newest = listing.newest_days[path.parent_path()];
      newest = std::max(newest, name.day);
      listing.newest_day = std::max(listing.newest_day, name.day);
    }
    if (!name.bears_on(span)) {
      listing.has_later_days |= parse_utc(name.day) > span.to;
      continue;
    }
    if (name.version == 0) {
      throw std::runtime_error(path.string() + " was written by a newer lockstep; use that one");
    }
    listing.files.push_back({path, read_seal(path)});
    listing.heads[path.parent_path()];
  }
  for (auto& [its_folder, head] : listing.heads) head = read_head(its_folder);
  return listing;
}

/// A seal may name a file that was begun after the list was made, which would pass for removed.
Listing steady_listing_of(const fs::path& folder, const Span& span) {
  for (std::set<fs::path> paths = as_run_files_in(folder);;) {
    Listing listing = listing_of(folder, paths, span);
    if (std::exchange(paths, as_run_files_in(folder)) == paths) return listing;
  }
}

class FolderReader {
 public:
  FolderReader(const fs::path& folder, Span span, const Trust& trust, const EntryVisitor& visit)
      : folder_(folder),
        span_(span),
        trust_(trust),
        visit_(visit),
        inheritances_(read_inheritances(folder)) {}

  AsRunReading read(Listing listing) {
    std::vector<File>& all = listing.files;
    reading_.is_cut_short = listing.has_later_days;
    newest_days_ = std::move(listing.newest_days);
    if (trust_.node) known_keys_.push_back(*trust_.node);
    for (const Inheritance& one : inheritances_) note_key(one.signer, one.authority);
    for (const File& file : all) {
      if (file.seal) note_key(file.seal->signer, file.seal->authority);
      copies_.emplace(file.path.filename(), file);
    }
    const auto doubtful =
        std::ranges::stable_partition(all, [this](const File& file) { return !is_doubtful(file); });
    keeps_cover_ = !doubtful.empty();
    for (auto file = all.begin(); file != doubtful.begin(); ++file) read_sealed(*file);
    covered_ = Spans(std::move(sealed_times_), 1s);
    for (const File& file : doubtful) read_doubtful(file);
    std::map<fs::path, std::vector<const File*>> by_folder{{head_path(folder_).parent_path(), {}}};
    for (auto file = all.begin(); file != doubtful.begin(); ++file) {
      if (const auto& seal = file->seal; seal && needs_head(file->path, *seal))
        by_folder[file->path.parent_path()].push_back(&*file);
    }
    for (const auto& [folder, its_files] : by_folder)
      check_head(folder, listing.heads.at(folder), its_files, listing.newest_day);
    // With nothing better, the rows come from these.
    if (!has_proven_file_) reading_.proof = std::max(reading_.proof, outside_span_);
    return std::move(reading_);
  }

 private:
  using File = Listing::File;

  [[nodiscard]] bool trusts(const PublicKey& authority) const {
    return trust_.authorities.empty() || trust_.authorities.contains(authority);
  }

  void note_key(const Certificate& key, const PublicKey& authority) {
    if (trusts(authority)) known_keys_.push_back(key);
  }

  [[nodiscard]] bool is_revoked(const Certificate& key) const {
    const auto revoked = trust_.revoked.find(key.name);
    return revoked != trust_.revoked.end() && key.issued <= revoked->second;
  }

  /// The node has gone on with a later key, and this one may be a thief's.
  [[nodiscard]] bool is_given_up(const Certificate& key) const {
    return is_revoked(key) && std::ranges::any_of(known_keys_, [&](const Certificate& other) {
             return other.name == key.name && other.issued > key.issued;
           });
  }

  [[nodiscard]] bool is_own(const Certificate& key) const {
    return !trust_.node || key.name == trust_.node->name;
  }

  [[nodiscard]] bool is_inherited(const File& file) const {
    return std::ranges::any_of(inheritances_, [&](const Inheritance& one) {
      return trusts(one.authority) && is_own(one.signer) && !is_given_up(one.signer) &&
             one.holds(file.path, file.seal.value());
    });
  }

  /// A key that is still good found the file as it is.
  [[nodiscard]] bool is_vouched_for(const File& file) const {
    return std::ranges::any_of(inheritances_, [&](const Inheritance& one) {
      return trusts(one.authority) && is_own(one.signer) && !is_revoked(one.signer) &&
             one.holds(file.path, file.seal.value());
    });
  }

  [[nodiscard]] bool is_doubtful(const File& file) const {
    return AsRunName(file.path).version == 1 ||
           (file.seal && is_given_up(file.seal->signer) && !is_inherited(file));
  }

  /// A backup lists its folder first, and reads each file later. So of the days that the node was
  /// writing meanwhile, its seals may tell of more than it has.
  [[nodiscard]] bool may_lag(const fs::path& file) const {
    const auto newest = newest_days_.find(file.parent_path());
    return (trust_.is_copy || file != folder_ / file.filename()) && AsRunName(file).version > 2 &&
           newest != newest_days_.end() &&
           parse_utc(AsRunName(file).day) >= parse_utc(newest->second).value() - 24h;
  }

  [[nodiscard]] bool is_in_span(const Entry& entry) const {
    return entry.from < span_.to && entry.to >= span_.from;
  }

  void read_sealed(const File& file) {
    bool reaches_span = false;
    read_and_check(file, [&](NodeEntry named, bool first_hand) {
      const Entry& entry = named.entry;
      reaches_span = reaches_span || is_in_span(entry);
      if (keeps_cover_ && entry.to > entry.from) sealed_times_.push_back(entry.span());
      visit_(std::move(named), first_hand);
    });
    if (!file.seal) return;
    const AsRunSeal& seal = *file.seal;
    if (trusts(seal.authority)) {
      has_proven_file_ = true;
      if (trust_.authorities.empty()) reading_.proof = std::max(reading_.proof, Proof::kUnchecked);
      if (is_revoked(seal.signer) && !is_vouched_for(file)) {
        reading_.proof = std::max(reading_.proof, Proof::kSealedByRevokedKey);
        remark(file.path, "the key of " + seal.signer.name + " has been revoked since");
      }
    } else if (weaken(Proof::kUnchecked, reaches_span) && is_inherited(file)) {
      remark(file.path, "it is from an earlier admitting key; give a node's key of then as --key");
    }
  }

  void read_doubtful(const File& file) {
    bool reaches_span = false;
    size_t left_out = 0;
    // These would change what is owed in the span, from outside it.
    std::vector<NodeEntry> claims;
    const auto take = [&](NodeEntry named, bool first_hand) {
      const Entry& entry = named.entry;
      reaches_span = reaches_span || is_in_span(entry);
      if (covered_.meets(entry.span())) {
        left_out += is_in_span(entry) ? 1 : 0;
      } else if (entry.says_who_is_owed() || (entry.describes_feed() && !is_in_span(entry))) {
        claims.push_back(std::move(named));
      } else {
        const bool shows_air = first_hand && is_in_span(entry);
        visit_(std::move(named), shows_air);
      }
    };
    if (file.seal) {
      read_and_check(file, take);
    } else if (const size_t damaged = read_as_it_is(file.path, true, take); damaged > 0) {
      remark(file.path, fmt::format("skipped {} damaged lines", damaged));
    }
    if (!weaken(file.seal ? Proof::kUnchecked : Proof::kUnsealed, reaches_span)) return;
    for (NodeEntry& claim : claims) visit_(std::move(claim), true);
    if (file.seal) {
      remark(file.path, "its key is revoked, and it was not here when " + file.seal->signer.name +
                            " took its next one");
    }
    if (left_out > 0) {
      remark(file.path, fmt::format("left out {} entries for times that are sealed", left_out));
    }
  }

  /// Returns the number of damaged lines.
  static size_t read_as_it_is(const fs::path& path, bool first_hand, const EntryVisitor& visit) {
    std::ifstream file = open_file(path);
    size_t damaged = 0;
    for (AsRunLines lines(file); AsRunLines::Line* line = lines.next();) {
      if (line->entry) visit(std::move(*line->entry), first_hand);
      damaged += line->entry ? 0 : 1;
    }
    return damaged;
  }

  void read_and_check(const File& file, const EntryVisitor& visit) {
    const fs::path& path = file.path;
    if (!file.seal) {
      if (fs::exists(path)) read_as_it_is(path, false, visit);
      return edited(path, "its seal is missing or broken");
    }
    const AsRunSeal& seal = *file.seal;
    const Certificate& signer = seal.signer;
    bool in_own_name = true;
    UtcTime reach{};
    // A file that another follows was whole before any backup of that other began.
    const bool may_be_short =
        may_lag(path) && (!copies_.contains(seal.later) || is_made_up_for(file));
    const Agreement agreement = read_lines(path, seal, may_be_short, [&](NodeEntry named) {
      const bool first_hand = key_name(carrier_of(named.node)) == signer.name;
      in_own_name = in_own_name &&
                    (signer.role == Role::kSource || (first_hand && named.role == signer.role));
      reach = std::max(reach, named.entry.to);
      visit(std::move(named), first_hand);
    });
    if (agreement == Agreement::kNone || !in_own_name) {
      edited(path, "it is not as " + signer.name + " wrote it");
    } else if (!trusts(seal.authority) && !is_inherited(file)) {
      edited(path, "it was sealed with a key that your admitting key did not issue");
    } else if (!is_own(signer) && !is_inherited(file)) {
      edited(path, "it is " + signer.name + "'s, and does not belong in this node's record");
    } else {
      check_neighbours(path, seal);
    }
    // Entries can come hours late, so those that are lacking may be of any earlier time.
    if (agreement == Agreement::kShortCopy && span_.from <= seal.reach && !is_made_up_for(file)) {
      reading_.proof = std::max(reading_.proof, Proof::kUnchecked);
      remark(path,
             fmt::format(
                 "it was copied while {} wrote it, or cut: it ends at {}, and went on until {}",
                 signer.name, utc_text(reach), utc_text(seal.reach)));
    }
    if (std::ranges::count(reading_.signers, signer.name) == 0) {
      reading_.signers.push_back(signer.name);
    }
  }

  /// Whether the folder has a file of this name that passes `test`, be it in a restored backup.
  [[nodiscard]] bool has_copy(const std::string& name, const auto& test) const {
    const auto [begin, end] = copies_.equal_range(name);
    return std::any_of(begin, end, [&](const auto& copy) { return test(copy.second); });
  }

  /// The other copy is read too, and answers for itself.
  [[nodiscard]] bool is_made_up_for(const File& short_copy) const {
    const AsRunSeal& seal = short_copy.seal.value();
    return has_copy(short_copy.path.filename(), [&](const File& other) {
      return other.seal && other.seal->signer == seal.signer && !is_doubtful(other) &&
             size_of(other.path) >= seal.written.length;
    });
  }

  void check_neighbours(const fs::path& path, const AsRunSeal& seal) {
    const auto check = [&](const std::string& name, const auto& is_the_same) {
      const fs::path other = path.parent_path() / name;
      if (!has_copy(name, [](const File& its) { return fs::exists(seal_path(its.path)); })) {
        note_absence(other, name == seal.later);
      } else if (!has_copy(name,
                           [&](const File& its) { return !its.seal || is_the_same(*its.seal); })) {
        edited(other, "another file, or an older copy, has been put in its place");
      }
    };
    if (const std::optional<EarlierFile>& earlier = seal.earlier) {
      check(earlier->name, [&](const AsRunSeal& its) {
        return its.signer.key == earlier->key.value_or(its.signer.key) &&
               its.written.length >= earlier->length;
      });
    }
    if (!seal.later.empty()) {
      check(seal.later, [&](const AsRunSeal& its) { return its.signer.name == seal.signer.name; });
    }
  }

  /// `files` are those that need it.
  void check_head(const fs::path& folder, const std::optional<RecordHead>& head,
                  const std::vector<const File*>& files, const std::string& newest_day) {
    const auto is_its_file = [&](const File* file) {
      const Certificate& sealer = file->seal.value().signer;
      const Certificate& signer = head.value().signer;
      return sealer == signer || ((trust_.node ? is_own(signer) : sealer.name == signer.name) &&
                                  trusts(head.value().authority) && !is_given_up(signer));
    };
    const auto is_before_break = [&](const File* file) {
      return AsRunName(file->path).day <= head.value().broken_until;
    };
    if (!files.empty() && (!head || std::ranges::none_of(files, is_its_file) ||
                           std::ranges::any_of(files, is_before_break))) {
      reading_.proof = std::max(reading_.proof, Proof::kUnchecked);
      remark(head_path(folder), "it is or was missing or altered, so other files may be gone too");
    }
    for (const std::string& name : head ? head->files : std::vector<std::string>{}) {
      const std::string day = AsRunName(name).day;
      if (AsRunName(name).bears_on(span_) && !copies_.contains(name) &&
          (is_day_left(folder, day) || day > newest_day)) {
        note_absence(folder / name, true);
      }
    }
  }

  /// `keep_records` deletes a day from one folder, and leaves what a backup has of it.
  [[nodiscard]] bool is_day_left(const fs::path& folder, const std::string& day) const {
    const bool is_deleted = day <= last_removed_day(folder);
    for (auto at = copies_.lower_bound(day); at != copies_.end() && at->first.starts_with(day);
         ++at) {
      if (!is_deleted || at->second.path.parent_path() == folder) return true;
    }
    return false;
  }

  /// A file that another follows was there before any backup of that other began.
  void note_absence(const fs::path& file, bool may_be_last) {
    if (!may_be_last || !may_lag(file)) return edited(file, "it has been removed");
    reading_.proof = std::max(reading_.proof, Proof::kUnchecked);
    remark(file, "this copy lacks it: it was begun while the copy was made, or has been removed");
  }

  /// A file that has nothing in the span does not lower the proof of those that have.
  bool weaken(Proof proof, bool reaches_span) {
    Proof& worst = reaches_span ? reading_.proof : outside_span_;
    worst = std::max(worst, proof);
    return reaches_span;
  }

  void remark(const fs::path& path, std::string_view text) {
    const std::string line = fmt::format("{}: {}", path.string(), text);
    if (std::ranges::count(reading_.remarks, line) == 0) reading_.remarks.push_back(line);
  }

  void edited(const fs::path& path, const std::string& how) {
    reading_.proof = Proof::kEdited;
    remark(path, "edited: " + how);
  }

  fs::path folder_;
  Span span_;
  const Trust& trust_;
  const EntryVisitor& visit_;
  std::vector<Inheritance> inheritances_;
  std::multimap<std::string, File> copies_;
  std::map<fs::path, std::string> newest_days_;
  std::vector<Certificate> known_keys_;
  bool keeps_cover_ = false;
  /// The times of which the files that are not doubtful tell.
  std::vector<Span> sealed_times_;
  Spans covered_;
  bool has_proven_file_ = false;
  Proof outside_span_ = Proof::kSealed;
  AsRunReading reading_;
};

}  // namespace

std::string_view proof_name(Proof proof) {
  constexpr std::array<std::string_view, 5> kNames{"sealed", "sealed_by_revoked_key", "unchecked",
                                                   "unsealed", "edited"};
  return kNames.at(static_cast<size_t>(proof));
}

AsRunReading read_entries(const fs::path& folder, UtcTime from, UtcTime to, const Trust& trust,
                          const EntryVisitor& visit) {
  Listing listing = steady_listing_of(folder, {from, to});
  AsRunReading reading = FolderReader(folder, {from, to}, trust, visit).read(std::move(listing));
  if (const std::string day = last_removed_day_with_backups(folder); parse_utc(day) > from - 24h)
    reading.deleted_until = day;
  return reading;
}

std::optional<std::string> feed_of_folder(const fs::path& folder) {
  for (const fs::path& path : as_run_files_in(folder)) {
    if (const auto seal = read_seal(path)) return seal->signer.feed;
  }
  return std::nullopt;
}

}  // namespace lockstep
