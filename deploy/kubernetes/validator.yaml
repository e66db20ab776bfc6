# One validator. README.md has the steps, and ../node.toml explains the settings.
apiVersion: v1
kind: ConfigMap
metadata: { name: validator }
data:
  node.toml: |
    genesis = "/etc/tidewater/genesis/genesis.json"
    keys = "/etc/tidewater/keys/validator.key"
    opening_balances = "/var/lib/tidewater/opening-balances.bin"
    data = "/var/lib/tidewater/data"
    signer = { address = "signer:7403" }
    peers = { listen = "0.0.0.0:7401" }
    admin = { listen = "0.0.0.0:7402" }
    log = { format = "json" }
    # Keep these in step with the container's resources.
    resources = { cores = 4, memory_mib = 49152 }
    # Set this to "s3://bucket/prefix". An archive on the same volume is lost with it.
    # For a folder on a volume of its own, remove `needs_marker`, and create the marker there.
    archive = { location = "/var/lib/tidewater/archive", needs_marker = false }

    [api]
    listen = "0.0.0.0:7400"
    tls = { certificate = "/etc/tidewater/tls/tls.crt", key = "/etc/tidewater/tls/tls.key" }

    # Add what `tidewater credential connector` prints here.
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: validator }
spec:
  serviceName: validator
  # Never more than one: a copy would have the same keys.
  replicas: 1
  # A change restarts nothing. Take a turn at maintenance, and then delete the pod.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: validator }
  template:
    metadata:
      labels: { app: validator }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # At a stop it adds its last blocks to the archive, for up to 25 s.
      terminationGracePeriodSeconds: 40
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
                matchLabels: { app: signer }
      initContainers:
        - name: receive
          image: tidewater:0.1.0
          command: [sh, -ec]
          args:
            - |
              until [ -f opening-balances.bin ]; do sleep 1; done
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidewater }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      containers:
        - name: validator
          image: tidewater:0.1.0
          args: [node, --config, /etc/tidewater/config/node.toml]
          resources:
            requests: { cpu: "4", memory: 52Gi }
            limits: { memory: 52Gi }
          # The ports open once the state is loaded. This allows an hour for that.
          startupProbe:
            httpGet: { path: /health, port: 7402 }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /health, port: 7402 }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /ready, port: 7402 }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidewater }
            - { name: config, mountPath: /etc/tidewater/config }
            - { name: genesis, mountPath: /etc/tidewater/genesis }
            - { name: keys, mountPath: /etc/tidewater/keys }
            - { name: tls, mountPath: /etc/tidewater/tls }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      volumes:
        - { name: config, configMap: { name: validator } }
        - { name: genesis, configMap: { name: genesis } }
        # 288 is the mode 0440.
        - { name: keys, secret: { secretName: validator-keys, defaultMode: 288 } }
        - { name: tls, secret: { secretName: validator-tls, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 256Gi }
---
apiVersion: v1
kind: Service
metadata: { name: validator }
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  # A validator becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: { app: validator }
  ports: [{ port: 7401 }]
---
apiVersion: v1
kind: Service
metadata: { name: validator-api }
spec:
  type: LoadBalancer
  # This keeps clients' addresses, by which their limits go.
  externalTrafficPolicy: Local
  selector: { app: validator }
  ports: [{ port: 7400 }]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: validator }
spec:
  podSelector:
    matchLabels: { app: validator }
  ingress:
    - ports: [{ port: 7400 }, { port: 7401 }]
    # Without the login, the admin port shows metrics, but no wallet, and gives no turn.
    - ports: [{ port: 7402 }]
      from:
        - namespaceSelector:
            matchLabels: { kubernetes.io/metadata.name: monitoring }
---
# A drain takes no turn at maintenance, so it waits until you have deleted the pod.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: validator }
spec:
  maxUnavailable: 0
  selector:
    matchLabels: { app: validator }
