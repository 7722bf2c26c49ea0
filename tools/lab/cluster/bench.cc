#include "lab/cluster/bench.h"

#include <fstream>

namespace tenure::lab {

std::runtime_error exit_error(const std::string& who, int code, const std::filesystem::path& log) {
  std::ifstream lines(log);
  std::string last;
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty()) last = line;
  }
  return std::runtime_error(fmt::format("{} exited with status {}: {} (see {})", who, code, last,
                                        absolute(log).string()));
}

}  // namespace tenure::lab
