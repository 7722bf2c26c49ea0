#pragma once

// For /proc, /sys and the like, where a missing file is an answer and entries come and go.

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace tenure {

// Empty if the file cannot be read.
inline std::string first_line(const std::filesystem::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// 0 if the file cannot be read.
inline size_t count_in(const std::filesystem::path& file) {
  size_t count = 0;
  std::ifstream(file) >> count;
  return count;
}

// In order of name. Empty if the folder cannot be read.
inline std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator it(folder, error), end; !error && it != end;
       it.increment(error)) {
    entries.push_back(it->path());
  }
  std::ranges::sort(entries);
  return entries;
}

}  // namespace tenure
