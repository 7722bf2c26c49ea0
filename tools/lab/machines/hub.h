#pragma once

#include <filesystem>
#include <string>

namespace tenure::lab {

// `tenure-lab hub`: brings the parts of a run together, measures their clocks, collects their
// records and judges them. It starts no process. Returns the exit code, or throws if it could not
// run.
int be_hub(const std::filesystem::path& workload_file, const std::string& listen,
           const std::filesystem::path& out);

}  // namespace tenure::lab
