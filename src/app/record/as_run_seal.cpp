#include "app/record/as_run_seal.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>

#include "core/base/codec.h"
#include "core/base/utc_text.h"
#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kVersion2Purpose = "lockstep as-run seal";
constexpr std::string_view kSealPurpose = "lockstep as-run seal 3";
constexpr std::string_view kStampPurpose = "lockstep as-run stamp";
constexpr std::string_view kInheritancePurpose = "lockstep as-run inheritance";
constexpr std::string_view kHeadPurpose = "lockstep as-run head";
constexpr std::string_view kUndeliveredPurpose = "lockstep as-run undelivered";
constexpr std::string_view kUndeliveredName = "undelivered";

struct UndeliveredList {
  std::vector<Undelivered> all;
  Certificate signer;
  PublicKey authority{};

  static auto fields(auto& self) { return std::tie(self.all); }
};
constexpr std::string_view kInheritanceSuffix = ".inherited";
constexpr std::string_view kStampStart = R"({"kind":"stamp","signature":")";
constexpr size_t kDayLetters = std::string_view("2027-06-14").size();

/// A small file that says who signed it, and holds only under its own name.
template <class Body>
struct SignedFile {
  Body body;
  /// Kept as bytes, so that a certificate can gain fields.
  Bytes signer;
  PublicKey authority{};
  Signature signature{};

  [[nodiscard]] Bytes signed_part(const fs::path& named) const {
    return encode(named.filename().string(), body, signer, authority);
  }

  static auto fields(auto& self) {
    return std::tie(self.body, self.signer, self.authority, self.signature);
  }
};

struct Version2Seal {
  FileMark written;
  FileMark intended;
  Bytes signer;
  PublicKey authority{};
  bool is_continued = false;
  Signature signature{};

  [[nodiscard]] Bytes signed_part(const fs::path& named) const {
    return encode(named.filename().string(), written, intended, signer, authority, is_continued);
  }

  static auto fields(auto& self) {
    return std::tie(self.written, self.intended, self.signer, self.authority, self.is_continued,
                    self.signature);
  }
};

template <class Body>
void write_signed(const fs::path& path, const fs::path& named, std::string_view purpose,
                  const Body& body, const Credentials& signer) {
  SignedFile<Body> stored{body, encode(signer.certificate), signer.authority};
  stored.signature = signer.signing_key().sign(purpose, stored.signed_part(named));
  const fs::path draft = fs::path(path) += ".new";
  try {
    write_durably(draft, 0, text_of(encode(stored)));
    fs::rename(draft, path);
  } catch (const std::system_error&) {
    std::error_code ignored;
    fs::remove(draft, ignored);
    throw;
  }
  const std::string what = "cannot write " + path.parent_path().string();
  const FileDescriptor folder(
      checked(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(fsync(folder.get()), what);
}

template <class Stored>
std::optional<std::pair<Stored, Certificate>> read_stored(const fs::path& path,
                                                          const fs::path& named,
                                                          std::string_view purpose) {
  const std::ifstream in(path);
  const std::string bytes = (std::ostringstream() << in.rdbuf()).str();
  const auto stored = decode<Stored>(bytes_of(bytes));
  const auto signer = stored ? decode<Certificate>(stored->signer) : std::nullopt;
  if (!signer || !signer->is_signed_by(stored->authority) ||
      !verify(signer->key, purpose, stored->signed_part(named), stored->signature)) {
    return std::nullopt;
  }
  return std::pair(*stored, *signer);
}

template <class Body>
std::optional<Body> read_signed(const fs::path& path, const fs::path& named,
                                std::string_view purpose) {
  auto read = read_stored<SignedFile<Body>>(path, named, purpose);
  if (!read) return std::nullopt;
  auto& [stored, signer] = *read;
  stored.body.signer = signer;
  stored.body.authority = stored.authority;
  return stored.body;
}

/// Its files followed each other by their numbers alone.
std::optional<AsRunSeal> read_version_2_seal(const fs::path& file) {
  const auto read = read_stored<Version2Seal>(seal_path(file), file, kVersion2Purpose);
  if (!read) return std::nullopt;
  const auto& [stored, signer] = *read;
  const AsRunName name(file);
  const auto numbered = [&](unsigned number) {
    return fmt::format("{}.{}.v2.jsonl", name.day, number);
  };
  AsRunSeal seal{.written = stored.written,
                 .intended = stored.intended,
                 .is_closed = true,
                 .signer = signer,
                 .authority = stored.authority};
  if (name.number > 1) seal.earlier = EarlierFile{numbered(name.number - 1)};
  if (stored.is_continued) seal.later = numbered(name.number + 1);
  return seal;
}

std::vector<fs::path> paths_below(const fs::path& folder) {
  std::vector<fs::path> paths;
  for (fs::recursive_directory_iterator at(folder), end; at != end; ++at) {
    // The folder may be a disk of its own, and only root can read this.
    if (at->path().filename() == "lost+found") at.disable_recursion_pending();
    paths.push_back(at->path());
  }
  return paths;
}

std::string stamp_with(const Signature& signature) {
  return fmt::format("{}{:02x}\"}}", kStampStart, fmt::join(signature, ""));
}

}  // namespace

void FileMark::add_line(std::string_view line) {
  Bytes bytes = encode(digest);
  Writer(bytes).raw(bytes_of(line));
  digest = digest_of(bytes);
  length += line.size() + 1;
}

AsRunName::AsRunName(const fs::path& file) {
  const std::string name = file.filename();
  day = name.substr(0, kDayLetters);
  std::from_chars(name.data() + std::min(name.size(), kDayLetters + 1), name.data() + name.size(),
                  number);
  for (const int known : {1, 2, 3, 4}) {
    if (name.ends_with(fmt::format(".v{}.jsonl", known))) version = known;
  }
}

bool AsRunName::bears_on(const Span& span) const {
  const auto date = parse_utc(day);
  return date && *date + 48h > span.from && *date - 24h < span.to;
}

std::set<fs::path> as_run_files_in(const fs::path& folder) {
  std::set<fs::path> files;
  for (fs::path path : paths_below(folder)) {
    if (path == head_path(path.parent_path())) continue;
    if (path.extension() == ".seal") path.replace_extension(".jsonl");
    if (path.extension() == ".jsonl") files.insert(path);
  }
  return files;
}

fs::path seal_path(const fs::path& file) { return fs::path(file).replace_extension(".seal"); }

void write_seal(const fs::path& file, const AsRunSeal& seal, const Credentials& signer) {
  write_signed(seal_path(file), file, kSealPurpose, seal, signer);
}

std::optional<AsRunSeal> read_seal(const fs::path& file) {
  if (AsRunName(file).version == 2) return read_version_2_seal(file);
  return read_signed<AsRunSeal>(seal_path(file), file, kSealPurpose);
}

std::string stamp_line(const fs::path& file, const FileMark& before, const Credentials& signer) {
  return stamp_with(
      signer.signing_key().sign(kStampPurpose, encode(file.filename().string(), before)));
}

bool looks_like_stamp(std::string_view line) {
  static const size_t kLetters = stamp_with({}).size();
  return line.size() == kLetters && line.starts_with(kStampStart);
}

bool is_stamp(std::string_view line, const fs::path& file, const FileMark& before,
              const Certificate& signer) {
  if (!looks_like_stamp(line)) return false;
  Signature signature{};
  const char* digits = line.data() + kStampStart.size();
  for (std::uint8_t& byte : signature) {
    std::from_chars(digits, digits + 2, byte, 16);
    digits += 2;
  }
  return line == stamp_with(signature) &&
         verify(signer.key, kStampPurpose, encode(file.filename().string(), before), signature);
}

bool Inheritance::holds(const fs::path& file, const AsRunSeal& seal) const {
  return std::ranges::any_of(files, [&, name = file.filename().string()](const File& one) {
    return one.name == name && one.sealed == seal.intended && size_of(file) <= one.size;
  });
}

void write_inheritance(const fs::path& folder, const Inheritance& inheritance,
                       const Credentials& signer) {
  const fs::path path =
      folder / fmt::format("{:02x}{}",
                           fmt::join(std::span(signer.certificate.signature).first(8), ""),
                           kInheritanceSuffix);
  write_signed(path, path, kInheritancePurpose, inheritance, signer);
}

std::vector<Inheritance> read_inheritances(const fs::path& folder) {
  std::vector<Inheritance> all;
  for (const fs::path& path : paths_below(folder)) {
    if (path.extension() != kInheritanceSuffix) continue;
    if (auto one = read_signed<Inheritance>(path, path, kInheritancePurpose)) {
      all.push_back(*std::move(one));
    }
  }
  return all;
}

fs::path head_path(const fs::path& folder) { return folder / "head.seal"; }

void write_head(const fs::path& folder, const RecordHead& head, const Credentials& signer) {
  write_signed(head_path(folder), head_path(folder), kHeadPurpose, head, signer);
}

std::optional<RecordHead> read_head(const fs::path& folder) {
  return read_signed<RecordHead>(head_path(folder), head_path(folder), kHeadPurpose);
}

void write_undelivered(const fs::path& folder, std::vector<Undelivered> all,
                       const Credentials& signer) {
  const fs::path path = folder / kUndeliveredName;
  write_signed(path, path, kUndeliveredPurpose, UndeliveredList{std::move(all)}, signer);
}

std::vector<Undelivered> read_undelivered(const fs::path& folder, const Certificate& node) {
  const fs::path path = folder / kUndeliveredName;
  auto list = read_signed<UndeliveredList>(path, path, kUndeliveredPurpose);
  if (!list || list->signer.name != node.name || list->signer.feed != node.feed) return {};
  return std::move(list->all);
}

bool needs_head(const fs::path& file, const AsRunSeal& seal) {
  return AsRunName(file).version >= 4 && seal.written.length > 0;
}

std::uint64_t size_of(const fs::path& file) { return fs::exists(file) ? fs::file_size(file) : 0; }

void write_durably(const fs::path& path, std::uint64_t offset, std::string_view bytes) {
  const std::string what = "cannot write " + path.string();
  const FileDescriptor file(
      checked(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), what));
  checked(ftruncate(file.get(), static_cast<off_t>(offset)), what);
  checked(lseek(file.get(), 0, SEEK_END), what);
  while (!bytes.empty()) {
    bytes.remove_prefix(checked(write(file.get(), bytes.data(), bytes.size()), what));
  }
  checked(fdatasync(file.get()), what);
}

}  // namespace lockstep
