# The validator's signer. Leave its volume out of every snapshot and backup: a restored signer
# forgets what it has signed. For the same reason, its folder must never come from a secret.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: signer }
spec:
  serviceName: signer
  # Never more than one: a copy would have the same keys.
  replicas: 1
  # A change restarts nothing. Take a turn at maintenance, and then delete the pod.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: signer }
  template:
    metadata:
      labels: { app: signer }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: validator }
      initContainers:
        - name: receive
          image: tidewater:0.1.0
          command: [sh, -ec]
          args:
            - |
              until [ -d signer ]; do sleep 1; done
              # Mounting the volume may have opened its files to the group.
              chmod -R go= signer
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidewater }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      containers:
        - name: signer
          image: tidewater:0.1.0
          args: [signer, --dir, /var/lib/tidewater/signer, --listen, "0.0.0.0:7403"]
          resources:
            requests: { cpu: "1", memory: 256Mi }
            limits: { memory: 256Mi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidewater }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 1Gi }
---
apiVersion: v1
kind: Service
metadata: { name: signer }
spec:
  selector: { app: signer }
  ports: [{ port: 7403 }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: signer }
spec:
  podSelector:
    matchLabels: { app: signer }
  ingress:
    - ports: [{ port: 7403 }]
      from:
        - podSelector:
            matchLabels: { app: validator }
---
# A drain takes no turn at maintenance, so it waits until you have deleted the pod.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: signer }
spec:
  maxUnavailable: 0
  selector:
    matchLabels: { app: signer }
