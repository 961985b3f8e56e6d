# A Halyard job of 16 ranks on 4 pods. docs/schedulers.md explains it, and says what has and has not been tried.
#
#   head -c 24 /dev/urandom | base64 | sed 's/.*/s|REPLACE-ME|&|/' | sed -f - job.yaml | kubectl apply -f -
apiVersion: v1
kind: Secret
metadata:
  name: wave
stringData:
  secret: "REPLACE-ME"  # too short to be accepted as it is
---
# Gives each pod the name wave-INDEX.wave, which passes to its replacement.
apiVersion: v1
kind: Service
metadata:
  name: wave
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    job-name: wave
---
apiVersion: batch/v1
kind: Job
metadata:
  name: wave
spec:
  completionMode: Indexed
  completions: 4
  parallelism: 4
  backoffLimit: 8  # pods that may fail by themselves
  podFailurePolicy:  # drains, preemptions and lost nodes do not count
    rules:
      - action: Ignore
        onPodConditions:
          - {type: DisruptionTarget, status: "True"}
  successPolicy:  # the others may finish a lost pod's work before its replacement is scheduled
    rules:
      - succeededCount: 1
  template:
    spec:
      subdomain: wave
      restartPolicy: Never
      terminationGracePeriodSeconds: 30
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
      # Checkpoints in memory are spread over pods, so they survive a node only if the pods are on different nodes.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  job-name: wave
      containers:
        - name: halyard
          image: halyard  # built from packaging/container/Containerfile
          command:
            - halyard
            - run
            - --ranks=16
            - --hosts=4
            - --host-index=$(HOST_INDEX)
            - --rendezvous=wave-0.wave:7000,wave-1.wave:7000,wave-2.wave:7000
            - --restarts=32
            - --drained-status=143
            - --
            - halyard-seismic
          env:
            - name: HOST_INDEX
              valueFrom:
                fieldRef:
                  fieldPath: metadata.annotations['batch.kubernetes.io/job-completion-index']
            - name: HALYARD_SECRET
              valueFrom:
                secretKeyRef:
                  name: wave
                  key: secret
            - name: HALYARD_STARTUP_TIMEOUT  # long enough to schedule a pod and pull its image
              value: 10min
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {cpu: "4", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
