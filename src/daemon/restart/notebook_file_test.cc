#include "daemon/restart/notebook_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tenure {
namespace {

size_t bytes_in_memory(const NotebookFile& file) {
  struct stat status{};
  fstat(file.fd(), &status);
  return status.st_blocks * 512;
}

std::string read_by_a_successor(const NotebookFile& file) {
  return std::string(NotebookFile::open(FileDescriptor(dup(file.fd()))).value()->log());
}

TEST(NotebookFile, GivesBackTheMemoryOfABurst) {
  const std::unique_ptr<NotebookFile> file = NotebookFile::create().value();
  const std::string large(16 << 20, 'l');
  const std::string small(20 << 10, 's');
  for (int burst = 0; burst < 2; ++burst) {
    file->keep(large, 0);
    EXPECT_TRUE(read_by_a_successor(*file) == large);
    // The first may have to go after the large one.
    file->keep(small, 0);
    file->keep(small, 0);
    EXPECT_LT(bytes_in_memory(*file), large.size() / 4);
    EXPECT_EQ(read_by_a_successor(*file), small);
  }
}

}  // namespace
}  // namespace tenure
