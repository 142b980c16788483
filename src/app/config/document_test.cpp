#include "app/config/document.h"

#include <gtest/gtest.h>

#include <fstream>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using namespace std::string_literals;

TEST(ReadText, GivesWhatAnEditorShows) {
  const lab::WorkFolder folder;
  const auto read = [file = folder.path() / "text"](const std::string& bytes) {
    std::ofstream(file) << bytes;
    return read_text(file);
  };
  for (const std::string& saved : {"pw"s, "\xef\xbb\xbfpw"s, "\xff\xfep\0w\0"s, "\xfe\xff\0p\0w"s})
    EXPECT_EQ(read(saved), "pw");
  EXPECT_EQ(read(std::string(3'000'000, '#')).size(), 3'000'000);
  EXPECT_THROW(read_text(folder.path()), std::runtime_error);
  EXPECT_THROW(read_text("/dev/zero"), std::runtime_error);
}

}  // namespace
}  // namespace lockstep
