// A launcher's node for each job that it has met. A node may have made promises as a keeper before it knows that it is
// a member, and they bind its token. So meeting a job again must not replace the node.
#pragma once

#include "launcher/paxos/node.h"

namespace halyard::launcher::record {

class Nodes {
 public:
  Node& come_late(JobId job, const Applicant& self, const Timing& timing, const std::vector<Token>& members, Time now) {
    Node& node = nodes_.try_emplace(job, self, timing, members, now).first->second;
    node.set_first_contacts(members);
    return node;
  }

  // If it has come late to the same job before, it stays a latecomer, and is sent the record.
  Node& found(const Applicant& self, const Timing& timing, const Record& first, Time now) {
    return nodes_.try_emplace(first.job, self, timing, first, now).first->second;
  }

 private:
  std::map<JobId, Node> nodes_;
};

}  // namespace halyard::launcher::record
