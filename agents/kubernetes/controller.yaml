# Tenure's controller. See docs/reference/kubernetes.md.
apiVersion: v1
kind: Namespace
metadata:
  name: tenure
  labels:
    # For the daemon's socket, which is a hostPath.
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: tenure, namespace: tenure}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: tenure}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, patch]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: tenure}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: tenure}
subjects:
  - {kind: ServiceAccount, name: tenure, namespace: tenure}
---
# No role can be narrower than a whole Node, so this leaves the controller its one taint.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tenure}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [nodes], operations: [UPDATE]}
  matchConditions:
    - name: is-the-controller
      expression: request.userInfo.username == "system:serviceaccount:tenure:tenure"
  variables:
    - {name: sides, expression: "[[object, oldObject], [oldObject, object]]"}
  validations:
    # It names what may change, so a field that Kubernetes adds later is covered too.
    - message: Tenure's controller may change only the out-of-service taint
      expression: >-
        variables.sides.all(pair,
          dyn(pair[0].metadata).all(key, key == "managedFields" ||
            dyn(pair[0].metadata)[?key] == dyn(pair[1].metadata)[?key]) &&
          dyn(pair[0].spec).all(key, key == "taints" ||
            dyn(pair[0].spec)[?key] == dyn(pair[1].spec)[?key])) &&
        object.spec.?taints.orValue([]).filter(t, t.key != "node.kubernetes.io/out-of-service") ==
        oldObject.spec.?taints.orValue([]).filter(t, t.key != "node.kubernetes.io/out-of-service")
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tenure}
spec: {policyName: tenure, validationActions: [Deny]}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: tenure, namespace: tenure}
spec:
  replicas: 3
  selector:
    matchLabels: {app: tenure}
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {app: tenure}
    spec:
      serviceAccountName: tenure
      priorityClassName: system-cluster-critical
      affinity:
        # Such a node has a Tenure daemon.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: tenure/generation, operator: Exists}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tenure}}}
      containers:
        - name: controller
          image: tenure-kubernetes  # Build it from the Containerfile, and name your copy here.
          imagePullPolicy: IfNotPresent
          command: [tenure-kubernetes, control]
          resources:
            requests: {cpu: 50m, memory: 128Mi}
          securityContext:
            runAsUser: 0  # The daemon takes a fence from no other user.
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: daemon, mountPath: /run/tenure, readOnly: true}
      volumes:
        # The folder, since a new daemon makes a new socket.
        - {name: daemon, hostPath: {path: /run/tenure, type: Directory}}
